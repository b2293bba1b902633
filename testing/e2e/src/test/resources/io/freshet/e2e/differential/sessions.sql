-- One statement a line, in one session. A query that starts with VIEW is also read through a materialized view.

-- A subquery is computed only for the rows that need it
CREATE TABLE orders.field_kinds (id int PRIMARY KEY, kind text)
CREATE TABLE orders.entries (id int PRIMARY KEY, field int, value text)
CREATE TABLE orders.members (id int PRIMARY KEY, name text)
INSERT INTO orders.field_kinds VALUES (1, 'member'), (2, 'note')
INSERT INTO orders.entries VALUES (1, 1, '7'), (2, 2, 'hello')
INSERT INTO orders.members VALUES (7, 'Ann')
VIEW SELECT coalesce(CASE WHEN field = 2 THEN value END, (SELECT name FROM orders.members WHERE id = e.value::int)) FROM orders.entries e
VIEW SELECT max((SELECT name FROM orders.members WHERE id = e.value::int)) FILTER (WHERE field = 1) FROM orders.entries e
SELECT max((SELECT name FROM orders.members WHERE id = e.value::int)) FILTER (WHERE field = 1) OVER () FROM orders.entries e
SELECT string_agg(value, ',' ORDER BY (SELECT name FROM orders.members WHERE id = e.value::int)) FILTER (WHERE field = 1) FROM orders.entries e
VIEW SELECT CASE WHEN kind = 'member' THEN (SELECT id FROM orders.entries WHERE field = k.id ORDER BY value::int LIMIT 1) END FROM orders.field_kinds k
SELECT (SELECT id FROM orders.entries WHERE field = k.id ORDER BY value::int LIMIT 1) FROM orders.field_kinds k WHERE kind = 'member'
SELECT CASE WHEN kind = 'member' THEN 7 IN (SELECT value::int FROM orders.entries WHERE field = k.id OFFSET 0) END FROM orders.field_kinds k
VIEW SELECT id FROM orders.entries e WHERE field = 2 OR EXISTS (SELECT FROM orders.members WHERE id = e.value::int)
SELECT id FROM orders.entries e WHERE field = 2 OR e.value::int NOT IN (SELECT id FROM orders.members)
SELECT field = 1 AND EXISTS (SELECT FROM orders.members WHERE id = e.value::int) FROM orders.entries e
SELECT id FROM orders.entries e WHERE field = 1 OR EXISTS (SELECT FROM orders.members WHERE id = e.value::int)
VIEW SELECT coalesce(kind, (SELECT value FROM orders.entries WHERE value::int = 7)) FROM orders.field_kinds
SELECT CASE WHEN id > 2 THEN (SELECT id FROM orders.entries ORDER BY value::int LIMIT 1) END FROM orders.field_kinds
SELECT CASE WHEN id > 1 THEN (SELECT id FROM orders.entries ORDER BY value::int LIMIT 1) END FROM orders.field_kinds
SELECT id > 0 OR EXISTS (SELECT FROM orders.entries GROUP BY value::int) FROM orders.field_kinds
VIEW SELECT CASE WHEN id > 1 THEN (SELECT count(*) FROM orders.entries WHERE 10 / id > 5) END FROM orders.field_kinds
VIEW WITH refs AS MATERIALIZED (SELECT value FROM orders.entries e JOIN orders.field_kinds k ON k.id = e.field WHERE kind = 'member') SELECT name FROM orders.members m JOIN refs ON m.id = refs.value::int
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3 OR EXISTS (SELECT FROM orders.members WHERE id = n + 4)) SELECT n FROM r

-- Collations
CREATE TABLE orders.codes (name text PRIMARY KEY)
CREATE TABLE orders.words (name text COLLATE "en-x-icu" PRIMARY KEY)
INSERT INTO orders.codes VALUES ('apple'), ('Zebra')
INSERT INTO orders.words VALUES ('apple'), ('Zebra')
SELECT min(name) FROM orders.codes JOIN orders.words USING (name)
SELECT min(name) FROM orders.words RIGHT JOIN orders.codes USING (name)
SELECT min(name) FROM orders.codes FULL JOIN orders.words USING (name)
SELECT max(c.name COLLATE "C") > min(w.name) FROM orders.codes c, orders.words w
SELECT first_value(c.name COLLATE "C") OVER (ORDER BY c.name) > w.name FROM orders.codes c, orders.words w
SELECT name FROM (SELECT name COLLATE "en-x-icu" AS name FROM orders.codes) s UNION SELECT 'b' COLLATE "C" ORDER BY 1 LIMIT 1

-- An upsert may meet a key twice, but not change its row twice
CREATE TABLE orders.versions (id int CONSTRAINT one_version PRIMARY KEY, version int)
INSERT INTO orders.versions VALUES (1, 5)
INSERT INTO orders.versions SELECT 1, v FROM unnest(ARRAY[4, 6]) v ON CONFLICT (id) DO UPDATE SET version = excluded.version WHERE excluded.version > versions.version RETURNING version
INSERT INTO orders.versions SELECT 1, v FROM unnest(ARRAY[7, 4]) v ON CONFLICT (id) DO UPDATE SET version = excluded.version WHERE excluded.version > versions.version
INSERT INTO orders.versions SELECT 2, v FROM unnest(ARRAY[7, 4]) v ON CONFLICT (id) DO UPDATE SET version = 0 WHERE false
INSERT INTO orders.versions SELECT 1, v FROM unnest(ARRAY[1, 2, 3]) v ON CONFLICT (id) DO UPDATE SET version = 0 WHERE false
INSERT INTO orders.versions VALUES (1, 9) ON CONFLICT ON CONSTRAINT one_version DO NOTHING
INSERT INTO orders.versions VALUES (1, 9) ON CONFLICT ON CONSTRAINT versions_pkey DO NOTHING
SELECT * FROM orders.versions

-- A default is computed in the writer's zone, and 'now' in a definition is read once
CREATE TABLE orders.offers (id int PRIMARY KEY, ends timestamptz DEFAULT date '2030-01-01', hour text DEFAULT to_char(timestamptz '2030-01-01 01:00', 'HH24 TZ'), made timestamptz DEFAULT 'now')
CREATE MATERIALIZED VIEW moment_of_writing AS SELECT timestamptz 'now' = now() AS moves
SET TIME ZONE 'America/New_York'
INSERT INTO orders.offers (id) VALUES (1) RETURNING ends::text, hour
SET TIME ZONE 'Asia/Kolkata'
INSERT INTO orders.offers (id) SELECT 2 RETURNING ends::text, hour
SELECT count(DISTINCT made) FROM orders.offers
SELECT moves FROM moment_of_writing
DROP MATERIALIZED VIEW moment_of_writing

-- An abbreviation means what it did at that date in the session's zone
VIEW SELECT (timestamptz '2026-06-01 12:00+00' AT TIME ZONE 'IST')::text
SELECT timestamp '2026-06-01 12:00' AT TIME ZONE 'IST' = timestamptz '2026-06-01 12:00 IST'
SET TIME ZONE 'Europe/Moscow'
SELECT (timestamptz '2012-06-01 12:00 MSK')::text, (timestamptz '2011-03-27 02:30 MSK')::text, (timestamptz '2014-10-26 01:30 MSK')::text
SET TIME ZONE 'Asia/Seoul'
SELECT (timestamptz '1958-01-01 12:00 KST')::text, (timestamptz '1958-01-01 12:00+00' AT TIME ZONE 'KST')::text
SET TIME ZONE 'GMT'
SELECT to_char(timestamptz '2026-06-01 12:00+00', 'TZ')
SET TIME ZONE 'UTC'

-- A whole row has the columns that its view has now
CREATE MATERIALIZED VIEW member_rows AS SELECT id FROM orders.members
CREATE MATERIALIZED VIEW member_documents AS SELECT to_jsonb(m) AS document FROM member_rows m
CREATE OR REPLACE MATERIALIZED VIEW member_rows AS SELECT id, name FROM orders.members
SELECT * FROM member_documents
DROP MATERIALIZED VIEW member_documents, member_rows

-- Rows that nothing needs
CREATE TABLE orders.refs (id int PRIMARY KEY, field int, value text)
INSERT INTO orders.refs VALUES (1, 1, '7'), (2, 2, 'hello')
SELECT value::int FROM orders.refs ORDER BY id LIMIT 1
SELECT value::int FROM orders.refs ORDER BY id LIMIT 2
SELECT value::int FROM orders.refs ORDER BY id DESC LIMIT 1 OFFSET 1
SELECT id FROM orders.refs ORDER BY value::int LIMIT 1
SELECT max(value)::int FROM orders.refs GROUP BY id ORDER BY id LIMIT 1
SELECT max(value)::int FROM orders.refs GROUP BY id ORDER BY id LIMIT 2
SELECT * FROM (SELECT count(*) FROM orders.refs GROUP BY value::int) q WHERE 1 = 0
VIEW WITH r AS (SELECT value FROM orders.refs e JOIN orders.field_kinds k ON k.id = e.field WHERE kind = 'member') SELECT name, (SELECT count(*) FROM r) FROM orders.members m JOIN r ON m.id = r.value::int

-- A whole row keeps the columns that a grouping set leaves out
VIEW SELECT to_json(r)::text, field FROM orders.refs r GROUP BY id, ROLLUP (field)

-- Rows of VALUES are written in their order, with subqueries or without
INSERT INTO orders.refs VALUES (3, (SELECT 2)), (3, (SELECT 1)), (3, 0) ON CONFLICT DO NOTHING RETURNING field

-- A prepared statement's literals stay as they were read
SET TIME ZONE 'America/New_York'
PREPARE new_year AS SELECT (timestamptz '2030-01-01')::text, date '2030-01-01'::timestamptz::text
SET TIME ZONE 'Asia/Tokyo'
EXECUTE new_year
DEALLOCATE new_year

-- A change of the zone reaches the rest of its statement
SELECT t::text, set_config('TimeZone', 'America/Lima', true), t::text, (timestamptz '2030-01-01')::text FROM (SELECT timestamptz '2030-01-01Z' AS t) q
SELECT set_config('TimeZone', 'America/Lima', true), (timestamptz '2030-01-01Z' + id * interval '1 hour')::text FROM orders.refs
WITH z AS (SELECT set_config('TimeZone', 'America/Lima', true)) SELECT to_timestamp(id)::text FROM z, orders.refs
SELECT set_config('TimeZone', 'America/Lima', true), set_config('app.day', to_timestamp(0)::text, true), set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(0)::text

-- The name in a POSIX zone is an abbreviation
SET TIME ZONE 'EST-3'
SELECT (timestamptz '2026-06-01 12:00 EST')::text, (timestamp '2026-06-01 12:00' AT TIME ZONE 'est')::text, to_timestamp('2026 EST', 'YYYY TZ')::text, make_timestamptz(2026, 1, 1, 0, 0, 0, 'EST')::text
SET TIME ZONE 'Asia/Tokyo'
SELECT d < now(), d > timestamptz '-infinity', d::timestamp < now() FROM (VALUES (date '4714-11-24 BC'), ('2020-01-01')) t (d)
SET TIME ZONE 'UTC'

-- An abbreviation that has had several meanings counts days in its region
SELECT date_trunc('day', timestamptz '2012-06-01 12:00+00', 'MSK')::text, date_add(timestamptz '2011-03-26 12:00+00', interval '1 day', 'MSK')::text
SET TIME ZONE 'Europe/Dublin'
SELECT date_trunc('day', timestamptz '2026-01-15 12:00+00', 'IST')::text, date_subtract(timestamptz '2026-06-15 12:00+00', interval '5 months', 'IST')::text
SET TIME ZONE 'Europe/London'
SELECT t::text FROM generate_series(timestamptz '2026-03-28 12:00+00', '2026-03-30 12:00+00', interval '1 day', 'BST') t
SET TIME ZONE 'UTC'

-- A number's template may pass over a digit, or end early
SELECT to_number('1,234.56', 'FM9,999.99')::text, to_number('6,072', 'FM9,999')::text, to_number('1 050-', '9999 999MI')::text, to_number('1,234.56', '9,999.99')::text
SELECT to_char(12.0, '990D "kg"'), to_char(-3, '9.MI'), to_char(-3, '9.S')
SELECT to_char(61321::float4, '9.000S'), to_char(-2034::float4, '99 9909.000S'), to_char(-1.5, 'FM9.999S')
SELECT to_char(1, 'S9S')

DROP TABLE orders.field_kinds, orders.entries, orders.members, orders.codes, orders.words, orders.versions, orders.offers, orders.refs

-- Changing a default leaves stored rows alone, also those that are older than their column
CREATE TABLE orders.defaulted (id int PRIMARY KEY, n int NOT NULL DEFAULT 1, at timestamptz DEFAULT now())
INSERT INTO orders.defaulted (id) VALUES (1)
ALTER TABLE orders.defaulted ADD tag varchar(3) DEFAULT 'old'
CREATE MATERIALIZED VIEW defaulted_tags AS SELECT id, n, tag FROM orders.defaulted
ALTER TABLE orders.defaulted ALTER COLUMN tag SET DEFAULT 'new', ALTER n SET DEFAULT 2.6 + 1, ALTER at SET DEFAULT 'now'
INSERT INTO orders.defaulted (id) VALUES (2)
INSERT INTO orders.defaulted VALUES (3, DEFAULT, DEFAULT, DEFAULT)
SELECT count(DISTINCT at) FROM orders.defaulted
TABLE defaulted_tags
VIEW SELECT id, n, tag FROM orders.defaulted
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'defaulted' AND column_name IN ('id', 'tag')
ALTER TABLE ONLY orders.defaulted ALTER n DROP DEFAULT, ALTER id DROP DEFAULT
INSERT INTO orders.defaulted (id) VALUES (4)
ALTER TABLE orders.defaulted ALTER n SET DEFAULT 5, ALTER n DROP DEFAULT, ALTER more SET DEFAULT 8, ADD more int DEFAULT 7, ALTER id SET DEFAULT 4
INSERT INTO orders.defaulted DEFAULT VALUES
UPDATE orders.defaulted SET tag = DEFAULT, more = DEFAULT WHERE id = 1
BEGIN; ALTER TABLE orders.defaulted ALTER n SET DEFAULT 6; ROLLBACK
ALTER TABLE orders.defaulted ALTER tag SET DEFAULT NULL
INSERT INTO orders.defaulted (id) VALUES (5)
VIEW SELECT id, n, tag, more FROM orders.defaulted
ALTER TABLE orders.defaulted ALTER missing SET DEFAULT 1
ALTER TABLE orders.defaulted ADD late int DEFAULT 1, ALTER late DROP DEFAULT
ALTER TABLE orders.defaulted ALTER n SET DEFAULT 'x'
ALTER TABLE orders.defaulted ALTER n SET DEFAULT true
ALTER TABLE orders.defaulted ALTER n SET DEFAULT (SELECT 1)
ALTER TABLE orders.defaulted ALTER n SET DEFAULT count(*)
BEGIN; CREATE TABLE orders.born (id int PRIMARY KEY, n int DEFAULT 1); INSERT INTO orders.born VALUES (1); ALTER TABLE orders.born ALTER n SET DEFAULT 2; INSERT INTO orders.born VALUES (2); COMMIT
TABLE orders.born
DROP MATERIALIZED VIEW defaulted_tags; DROP TABLE orders.defaulted, orders.born
