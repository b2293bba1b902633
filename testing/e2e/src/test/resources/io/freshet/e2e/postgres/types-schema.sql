CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE TYPE priority AS ENUM ('low', 'medium', 'high', 'urgent');
CREATE TYPE "Role" AS ENUM ('USER', 'ADMIN', 'AUDITOR');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN label AS text COLLATE "sv-x-icu";
CREATE DOMAIN level AS priority;
CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);

CREATE TABLE t (
  id int PRIMARY KEY, name text, code varchar(12) COLLATE "C", padded char(9), tags text[], swedish label,
  email text COLLATE caseless, login citext, p priority, ps priority[], lv level, role "Role", price money, ip inet,
  net cidr, span int4range, amounts numrange, stay tstzrange, days daterange, at timestamptz, doc jsonb,
  pt point, both_ pair, mac macaddr, kv hstore, words tsvector, grid int[][], pairs pair[]);
CREATE TABLE accounts (login citext PRIMARY KEY, email text COLLATE caseless, p priority, city text COLLATE "C");
CREATE TABLE hosts (mac macaddr, net cidr, p priority, PRIMARY KEY (mac, net, p));

CREATE FUNCTION pick(VARIADIC choices text[]) RETURNS text LANGUAGE sql
  RETURN choices[floor(random() * (cardinality(choices) + 1))];
CREATE FUNCTION word() RETURNS text LANGUAGE sql
  RETURN pick('Århus', 'aarhus', 'Zed', 'amy', 'Amy', 'München', 'MÜLLER', 'müller', 'Muller', 'Mumbai', 'straße', 'Strasse',
              'o''neil', 'O Neil', 'école', 'Ecole', '_x', '10', '9', 'a-b', 'ab', 'a b', 'Öl', 'ΟΔΟΣ', '中文', '😀', '');
CREATE FUNCTION address() RETURNS text LANGUAGE sql
  RETURN pick('ann@x.com', 'Ann@X.com', 'ANN@X.COM', 'bob@x.com', 'Bob@y.org', 'éva@x.com', 'Éva@x.com', 'eva@x.com');
CREATE FUNCTION urgency() RETURNS priority LANGUAGE sql RETURN pick('low', 'medium', 'high', 'urgent')::priority;

CREATE PROCEDURE fill(first int, last int) LANGUAGE sql AS $$
  INSERT INTO t SELECT id, word(), word(), word(), ARRAY[word(), word()], word(), address(), address(), urgency(),
    ARRAY[urgency(), urgency()], urgency(), pick('USER', 'ADMIN', 'AUDITOR')::"Role", (random() * 3000 - 500)::numeric::money,
    pick('10.0.0.1', '10.0.0.1/8', '9.255.0.1', '192.168.1.5/24', '::1', '2001:db8::1/64')::inet,
    pick('10.0.0.0/8', '10.1.0.0/16', '192.168.1.0/24', '2001:db8::/32')::cidr,
    pick('empty', '[1,5)', '(0,4]', '[5,12]', '(,3)', '[10,)')::int4range, pick('[1.0,2)', '[1,2.00)', '(1,10]')::numrange,
    tstzrange(at, at + random() * interval '3 days'), daterange(at::date, at::date + id % 3), at,
    jsonb_build_object('name', word()), pick('(1,2)', '(0.5,3)')::point, pick('(1,a)', '(,)', '(2,)', '(3,"x,)""y")')::pair,
    pick('08:00:2b:01:02:03', '08:00:2b:01:02:04')::macaddr, pick('a=>1', 'b=>2,a=>1')::hstore, pick('a cat', 'b')::tsvector,
    ARRAY[[id, 2], [3, 4]], ARRAY[pick('(1,a)', '(2,b)')::pair]
  FROM (SELECT id, timestamptz '2026-10-30 00:00Z' + random() * interval '4 days' + (id % 2) * interval '133 days' AS at
        FROM generate_series(first, last) id) times
$$;
SELECT setseed(0.5);
CALL fill(1, 150);
INSERT INTO accounts VALUES ('ANN@x.com', 'ann@x.COM', 'high', 'Århus'), ('éva@X.com', 'ÉVA@x.com', 'low', 'amy');
INSERT INTO hosts SELECT DISTINCT mac, net, p FROM t WHERE (mac, net, p) IS NOT NULL;
CREATE TABLE frames (id int PRIMARY KEY, frame box);
INSERT INTO frames VALUES (1, '(1,2),(0,-0.5)'), (2, NULL), (3, '(1e30,Infinity),(3,4)');
