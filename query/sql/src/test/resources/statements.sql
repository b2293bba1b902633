-- One statement a line. PostgreSQL decides what each should give.

-- Lexing
SELECT 'a''b', E'a\nb\'c\x41\101\u00e9', $$it's$$, $x$a$$b$x$
SELECT 1 /* a /* nested */ comment */ + 1 -- the rest
SELECT 1.5, .5, 5., 1e3, 1.5E-3, 2147483647, 2147483648, -2147483648, 9223372036854775808, - -1
SELECT a<-1, a*-1, a!=1, a=+1 FROM s.t
SELECT 1 AS "A ""b""", 2 AS Ünï, 3 AS a$b, 4 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaéééé
SELECT 1x
SELECT ""
SELECT 'a' 'b'
SELECT E'\xff'
SELECT E'\u12'
SELECT $0

-- Precedence and operators
SELECT x || a + 1, a + 1 || x, - a * 2, a = 1 IS NULL, NOT a = 1, f = NOT f, a IS NULL = f FROM s.t
SELECT a < 1 = f FROM s.t
SELECT x LIKE 'a' LIKE 'b' FROM s.t
SELECT f = x LIKE 'a' || '%' ESCAPE '!', x NOT ILIKE 'a', x SIMILAR TO 'a', x ~* 'a' FROM s.t
SELECT -a::text FROM s.t
SELECT a BETWEEN 1 AND 2 AND f, a NOT BETWEEN SYMMETRIC 2 AND 1, a ISNULL, a NOTNULL, f IS NOT UNKNOWN FROM s.t
SELECT a IS DISTINCT FROM b + 1, a IS NOT DISTINCT FROM NULL, f IS NOT TRUE FROM s.t
SELECT a OPERATOR(pg_catalog.+) b, x COLLATE "C", ts AT TIME ZONE 'UTC' FROM s.t
SELECT (a, b) = (1, 2), (a, b) < (1, 2), (a, x) IN ((1, 'a'), (2, 'b')), ROW(a, b) IS NULL FROM s.t
SELECT (a, b) = (1, 2, 3) FROM s.t
SELECT a = ANY ('{1,2}'), a <> ALL (ARRAY[1, 2]), x LIKE ANY (ARRAY['a']), ARRAY[]::integer[], (ARRAY[a])[1] FROM s.t
SELECT a AND f FROM s.t
SELECT a IS TRUE FROM s.t
SELECT x + 1 FROM s.t
SELECT 1 +
SELECT DEFAULT

-- Types and literals
SELECT a::smallint, CAST(a AS decimal(5)), x::character varying(3), x::char, x::"char", a::double precision, a::float(3) FROM s.t
SELECT ts::timestamp(2) with time zone, tz::timestamp without time zone, i::interval day to second(1), x::pg_catalog.int4 FROM s.t
SELECT date '2020-01-01', timestamp with time zone '2020-01-01', timestamp(1) '2020-01-01', interval '1' minute, interval(2) '1 s'
SELECT numeric(3, 1) '1.25', char 'abc', double precision '1', pg_catalog.int4 '1', varchar(2) 'abc'
SELECT 1::integer, 1::bigint::text, '1'::boolean, NULL::timestamptz, '{1}'::integer[], true, NULL, 'a'
SELECT 1::nosuchtype
SELECT 'x'::integer
SELECT d::integer FROM s.t

-- Names of result columns
SELECT a, t.b, s.t.n, a + 1, (a), a::text, abs(a), CASE WHEN f THEN 1 END, CASE WHEN f THEN 1 ELSE a END FROM s.t
SELECT coalesce(a, 0), nullif(a, 0), greatest(a, b), (a + 1)::text, (CASE WHEN f THEN 1 END)::text FROM s.t
SELECT extract(year FROM d), substring(x FROM 1 FOR 2), substring(x FOR 2), position('a' IN x), left(x, 1) FROM s.t
SELECT trim(x), trim(LEADING 'a' FROM x), trim(TRAILING FROM x), overlay(x PLACING 'a' FROM 1) FROM s.t
SELECT EXISTS (SELECT), (SELECT a FROM s.t), (SELECT * FROM (SELECT 1 AS q) z), (SELECT 1), 1 IN (SELECT 1), ARRAY(SELECT 1)
SELECT current_date, current_timestamp, current_timestamp(1), localtimestamp, now()
SELECT year AS from, value v, position, id "Id", 1 desc FROM other.t
SELECT id year FROM other.t
SELECT "Mixed Case" FROM s.u

-- Name resolution
SELECT * FROM s.t, s.u
SELECT u.*, t.* FROM s.t, s.u
SELECT s.t.id, other.t.id FROM s.t, other.t
SELECT t.id FROM s.t, other.t
SELECT id FROM s.t, s.u
SELECT * FROM s.t, s.t
SELECT * FROM s.t z, s.u z
SELECT t.a FROM s.t z
SELECT s.z.a FROM s.t z
SELECT nope FROM s.t
SELECT t.nope FROM s.t
SELECT nope(1)
SELECT * FROM t
SELECT * FROM nope.t
SELECT * FROM public.w, ww
SELECT *
SELECT FROM s.t
SELECT * FROM s.u z (p, q)
SELECT * FROM w z (p, q, r)
SELECT z.a FROM (SELECT 1 AS a, 2 AS a) z
TABLE w

-- Joins
SELECT * FROM s.t JOIN s.u USING (x, id)
SELECT * FROM s.t NATURAL FULL JOIN s.u
SELECT id, t.id, u.id FROM s.u LEFT OUTER JOIN s.t USING (id)
SELECT * FROM s.t RIGHT JOIN s.u ON t.a = u.a CROSS JOIN w
SELECT t.b FROM s.t JOIN s.u JOIN w ON w.a = u.a ON t.a = u.a
SELECT z.k FROM (s.t JOIN s.u ON true) z
SELECT t.b FROM (s.t JOIN s.u ON true) z
SELECT * FROM ((SELECT 1) p JOIN ((SELECT 2) UNION SELECT 3) q ON true)
SELECT * FROM (s.t)
SELECT * FROM s.t JOIN s.u
SELECT * FROM s.t JOIN s.u USING (k)
SELECT * FROM s.t JOIN s.u USING (a, a)
SELECT * FROM s.t JOIN s.u ON 1
SELECT * FROM s.t, s.u JOIN w ON t.a = w.a
SELECT * FROM s.t, (SELECT t.a) z
SELECT z.* FROM s.t, LATERAL (SELECT t.a, count(*) FROM s.u WHERE u.a > t.a) z
SELECT z.* FROM s.t LEFT JOIN LATERAL (SELECT * FROM s.u WHERE u.a = t.a ORDER BY k LIMIT 2) z ON true
SELECT * FROM s.t RIGHT JOIN LATERAL (SELECT t.a) z ON true
SELECT * FROM generate_series(1, 5), generate_series(1, 5000000000, 1000000000) g, abs(1) z (q)
SELECT * FROM generate_series(date '2020-01-01', date '2020-01-03', interval '1 day')

-- Grouping
SELECT a, count(*), sum(b), sum(id), avg(a), min(v), max(n), count(DISTINCT x) FILTER (WHERE f) FROM s.t GROUP BY a
SELECT a + 1 AS p, (a + 1) * 2, b FROM s.t GROUP BY p, 3
SELECT b AS a FROM s.t GROUP BY a
SELECT a FROM s.t GROUP BY a + 1
SELECT NOT (a = b) FROM s.t GROUP BY a = b
SELECT * FROM s.t GROUP BY id
SELECT * FROM s.u GROUP BY id
SELECT x, (SELECT u.a) FROM s.u GROUP BY k, id
SELECT z.a FROM (SELECT * FROM s.t) z GROUP BY id
SELECT a, count(*) FROM s.t
SELECT 1 FROM s.t HAVING a > 1
SELECT 'a' FROM s.t GROUP BY 1 HAVING true
SELECT a FROM s.t GROUP BY 2
SELECT a FROM s.t GROUP BY 'a'
SELECT count(*) FROM s.t GROUP BY 1
SELECT 1 FROM s.t WHERE count(*) > 1
SELECT 1 FROM s.t JOIN s.u ON count(*) > 1
SELECT sum(count(*)) FROM s.t
SELECT count() FROM s.t
SELECT sum(x) FROM s.t
SELECT abs(DISTINCT a) FROM s.t
SELECT string_agg(x, ',' ORDER BY a DESC), array_agg(DISTINCT a ORDER BY a) FROM s.t
SELECT array_agg(DISTINCT a ORDER BY b) FROM s.t
SELECT (SELECT max(t.a)) FROM s.t
SELECT b, (SELECT max(t.a)) FROM s.t
SELECT 1 FROM s.t WHERE a = (SELECT max(t.a))
SELECT (SELECT t.b) FROM s.t GROUP BY a
SELECT (SELECT t.b) FROM s.t GROUP BY (SELECT t.b)
SELECT (SELECT 1 FROM s.u WHERE k = t.b) FROM s.t GROUP BY a
SELECT a + 1 IN (SELECT k FROM s.u) FROM s.t GROUP BY a + 1
SELECT a, b, grouping(a, b), count(*) FROM s.t GROUP BY ROLLUP (a, b), CUBE (f), GROUPING SETS ((x, v), ())
SELECT grouping(b) FROM s.t GROUP BY a
SELECT a FROM s.t GROUP BY ROLLUP (id)

-- Ordering and limits
SELECT a AS b FROM s.t ORDER BY b DESC NULLS LAST, 1, x USING >, a + 1 LIMIT ALL OFFSET 1 ROW
SELECT a, a FROM s.t ORDER BY a
SELECT a AS z, b AS z FROM s.t ORDER BY z
SELECT a AS z FROM s.t ORDER BY z + 1
SELECT a FROM s.t ORDER BY 0
SELECT a FROM s.t ORDER BY 1.5
SELECT a FROM s.t ORDER BY count(*)
SELECT DISTINCT a FROM s.t ORDER BY b
SELECT DISTINCT a + 1 FROM s.t ORDER BY a + 1
SELECT DISTINCT ON (a, b) x FROM s.t ORDER BY b, a, x
SELECT DISTINCT ON (a) x FROM s.t ORDER BY b, a
SELECT a FROM s.t OFFSET 2 LIMIT 1 + 2.5
SELECT a FROM s.t ORDER BY a FETCH FIRST 3 ROWS WITH TIES
SELECT a FROM s.t FETCH NEXT ROW ONLY
SELECT a FROM s.t FETCH FIRST 3 ROWS WITH TIES
SELECT a FROM s.t LIMIT -1
SELECT a FROM s.t OFFSET -1
SELECT a FROM s.t LIMIT true
SELECT a FROM s.t LIMIT (SELECT 1)
(SELECT a FROM s.t LIMIT 1) LIMIT 2
(SELECT a FROM s.t) ORDER BY b

-- Subqueries
SELECT (SELECT 1, 2)
SELECT 1 IN (SELECT 1, 2)
SELECT (1, 2) IN (SELECT 1)
SELECT 1 IN (SELECT 'a')
SELECT ((SELECT 1) + 1), ((SELECT 1) UNION (SELECT 2) LIMIT 1), 1 IN ((SELECT 1), 2), 1 IN ((SELECT 1))
SELECT (a, b) = (SELECT 1, 2), a > ALL (SELECT k FROM s.u), (a, b) NOT IN (SELECT id, k FROM s.u) FROM s.t
SELECT (SELECT n FROM s.t), (SELECT x FROM s.u WHERE id = t.a AND k = 1), (SELECT 'a') FROM s.t

-- Set operations, VALUES and WITH
SELECT a AS p, n, v FROM s.t UNION SELECT a, 1, x FROM s.u ORDER BY p, 2
SELECT n, v FROM s.t UNION ALL SELECT n, v FROM s.t
SELECT n FROM s.t UNION ALL SELECT NULL
SELECT '1' INTERSECT SELECT 1 EXCEPT ALL SELECT 1.5
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT 1 AS p UNION SELECT 2 ORDER BY p + 1
SELECT 1 AS p UNION SELECT 2 AS q ORDER BY q
VALUES (1, 'a', NULL), (2.5, NULL, NULL) ORDER BY column1 + 1
VALUES (1), (1, 2)
VALUES (1), (true)
WITH p (q) AS MATERIALIZED (SELECT 1, 'a'), w AS (SELECT * FROM p, w) SELECT * FROM w
WITH p AS (SELECT 1), p AS (SELECT 2) SELECT 1
WITH p (q, r) AS (SELECT 1) SELECT 1
WITH p AS (SELECT * FROM p) SELECT 1
WITH p AS (SELECT nope) SELECT 1
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r
WITH RECURSIVE p AS (SELECT * FROM q), q AS (SELECT NULL AS z UNION SELECT 1) SELECT * FROM p
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1.5 FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT n FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT r.n FROM r, r z) SELECT * FROM r

-- Windows
SELECT row_number() OVER (), rank() OVER z, dense_rank() OVER z, percent_rank() OVER z, cume_dist() OVER z, ntile(2) OVER z FROM s.t WINDOW z AS (ORDER BY a)
SELECT lag(n) OVER z, lead(a, 2, 0.5) OVER z, first_value(v) OVER z, nth_value(x, 2) OVER (z ORDER BY id) FROM s.t WINDOW z AS (PARTITION BY a)
SELECT sum(a) OVER (ORDER BY d RANGE BETWEEN '1 day' PRECEDING AND CURRENT ROW), count(*) FILTER (WHERE f) OVER () FROM s.t
SELECT a, sum(count(*)) OVER (ORDER BY max(b)) FROM s.t GROUP BY a
SELECT sum(b) OVER () FROM s.t GROUP BY a
SELECT sum(row_number() OVER ()) FROM s.t
SELECT 1 FROM s.t WHERE row_number() OVER () = 1
SELECT row_number() OVER () FROM s.t GROUP BY 1
SELECT sum(row_number() OVER ()) OVER () FROM s.t
SELECT row_number() FROM s.t
SELECT abs(a) OVER () FROM s.t
SELECT row_number() OVER nope FROM s.t
SELECT sum(a) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM s.t
SELECT sum(a) OVER (RANGE 1 PRECEDING) FROM s.t

-- Parameters
SELECT $1, $2::integer, a + $3 FROM s.t WHERE v = $4 AND d > $5 AND a IN ($6, $7) LIMIT $8
SELECT * FROM (SELECT * FROM w ORDER BY c LIMIT $1) z WHERE a = ANY ($2)
SELECT $2::integer
SELECT 1 WHERE $1
SELECT 1 WHERE $1 IS NULL
SELECT 1 WHERE $1 IN (SELECT k FROM s.u) AND $2 BETWEEN 1 AND 2
SELECT $1 UNION SELECT 1
INSERT INTO s.t VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)
INSERT INTO s.t (id, d) SELECT $1, $2
UPDATE s.t SET n = n + $1, v = $2 WHERE id = $3
DELETE FROM s.u WHERE id = $1 AND k = $2

-- Writes
INSERT INTO s.t DEFAULT VALUES
INSERT INTO s.t VALUES (1.5, '2'), (2, DEFAULT)
INSERT INTO s.t (x, id) VALUES (1, (SELECT max(id) FROM s.t))
INSERT INTO s.t (SELECT id FROM s.u ORDER BY k LIMIT 1)
INSERT INTO s.t (id, a) VALUES (1)
INSERT INTO s.t (id) VALUES (1, 2)
INSERT INTO s.t (id, id) VALUES (1, 2)
INSERT INTO s.t (nope) VALUES (1)
INSERT INTO s.t (id) VALUES (true)
INSERT INTO s.t (id) VALUES (a)
INSERT INTO s.t (id) VALUES (count(*))
INSERT INTO s.t (id) SELECT x FROM s.t
INSERT INTO s.t VALUES (1), (1, 2)
UPDATE s.t AS z SET (a, b) = (z.b, DEFAULT), x = a WHERE f
UPDATE s.t SET a = u.k FROM s.u WHERE u.id = t.id
UPDATE s.t SET a = 1, a = 2
UPDATE s.t SET a = x
UPDATE s.t SET a = sum(a)
UPDATE s.t SET nope = 1
DELETE FROM ONLY s.t z USING s.u WHERE z.id IN (SELECT k FROM s.u)
DELETE FROM s.t WHERE a
INSERT INTO s.t AS z (id, a) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET a = z.a + excluded.b + $2 WHERE z.f RETURNING *, 'a', z.id + 1
INSERT INTO s.u SELECT a, b FROM s.t ON CONFLICT (k, id) DO NOTHING RETURNING x
INSERT INTO s.t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET a = a
INSERT INTO s.t VALUES (1) ON CONFLICT ON CONSTRAINT nope DO NOTHING
INSERT INTO s.t VALUES (1) ON CONFLICT DO UPDATE SET a = 1
INSERT INTO s.t VALUES (1) ON CONFLICT (a) DO NOTHING RETURNING id
INSERT INTO s.t VALUES (1) ON CONFLICT DO NOTHING RETURNING excluded.a
UPDATE s.t SET a = 1 FROM s.u WHERE k = b RETURNING *
DELETE FROM s.t RETURNING count(*)
TRUNCATE TABLE s.t, s.u RESTART IDENTITY CASCADE
TRUNCATE w

-- Definitions
CREATE TABLE s.z (a integer CONSTRAINT c PRIMARY KEY, b text COLLATE "C" DEFAULT 'a' || 'b' NOT NULL, c integer[] NULL)
CREATE TABLE IF NOT EXISTS s.t (a integer PRIMARY KEY)
CREATE TABLE s.t (a integer PRIMARY KEY)
CREATE TABLE nope.z (a integer PRIMARY KEY)
CREATE TABLE s.z (a integer PRIMARY KEY, a integer)
CREATE TABLE s.z (a integer PRIMARY KEY, b integer PRIMARY KEY)
CREATE TABLE s.z (a integer, PRIMARY KEY (b))
CREATE TABLE s.z (a integer PRIMARY KEY DEFAULT true)
CREATE TABLE s.z (a integer PRIMARY KEY DEFAULT (SELECT 1))
CREATE TABLE s.z (a integer PRIMARY KEY NULL NOT NULL)
CREATE MATERIALIZED VIEW z (p) AS SELECT a, b FROM s.t ORDER BY x WITH DATA
CREATE MATERIALIZED VIEW z (p, q) AS SELECT 1
CREATE MATERIALIZED VIEW z AS SELECT a, a FROM s.t
CREATE MATERIALIZED VIEW w AS SELECT 1
CREATE MATERIALIZED VIEW IF NOT EXISTS w AS SELECT 1
CREATE SCHEMA s
CREATE SCHEMA IF NOT EXISTS s
DROP MATERIALIZED VIEW w
DROP MATERIALIZED VIEW w, ww
DROP MATERIALIZED VIEW IF EXISTS nope, w CASCADE
DROP MATERIALIZED VIEW nope
DROP MATERIALIZED VIEW s.t
DROP TABLE s.t
DROP TABLE s.t CASCADE
DROP TABLE w
SELECT DISTINCT ON (a) generate_series(1, a) FROM s.t
SELECT U&'a'
SELECT * FROM jsonb_to_recordset('[]') AS r (a integer)
SELECT substring(a similar 'a' escape '#') FROM (SELECT 'a' AS a) z
