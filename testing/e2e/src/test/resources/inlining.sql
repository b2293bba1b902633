-- Each line is sent to Freshet and to PostgreSQL, which must give the same rows or the same SQLSTATE.
CREATE SCHEMA i; SET search_path = i, orders
CREATE TABLE orders.i_t (id int PRIMARY KEY, a int, b bool, name text COLLATE "en-x-icu", word text)
INSERT INTO i_t VALUES (1, 5, true, 'Ann', 'b'), (2, 7, false, 'bob', 'C'), (3, 5, NULL, 'Éva', 'é'), (4, 0, true, 'Cy', 'a')
-- Order
CREATE VIEW board AS SELECT id, a FROM i_t ORDER BY id DESC
CREATE VIEW podium AS SELECT id FROM board LIMIT 2
CREATE FUNCTION winner() RETURNS int LANGUAGE sql AS 'SELECT id FROM board'
CREATE MATERIALIZED VIEW best AS SELECT json_agg(id)::text FROM board
CREATE OR REPLACE VIEW board AS SELECT id, a, b FROM i_t ORDER BY id DESC
SELECT *, winner() FROM podium, best
CREATE VIEW endless AS WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n
SELECT * FROM endless LIMIT 3
-- Collations
CREATE FUNCTION name_of(who int) RETURNS text LANGUAGE sql AS 'SELECT name FROM i_t WHERE id = who'
CREATE FUNCTION size_of(x text) RETURNS text LANGUAGE sql AS $$ SELECT CASE WHEN length(x) > 2 THEN 'long' ELSE 'Short' END $$
CREATE FUNCTION upper_second(x text, y text) RETURNS text LANGUAGE sql AS 'SELECT upper(y)'
CREATE FUNCTION below(x text) RETURNS bool LANGUAGE sql AS $$ SELECT x < 'C' COLLATE "C" $$
CREATE FUNCTION names(x text) RETURNS SETOF text LANGUAGE sql AS 'SELECT word FROM i_t'
CREATE FUNCTION people(x text) RETURNS TABLE (id int, name text, names text[]) LANGUAGE sql AS 'SELECT id, name, ARRAY[name] FROM i_t'
SELECT max(name_of(id)), min(size_of(name)), min(size_of(word)), min(size_of(word COLLATE "en-x-icu")) FROM i_t
SELECT id, upper_second(name, 'é'), lower(name_of(id)), below(name COLLATE "en-x-icu") FROM i_t
SELECT size_of(name COLLATE "C") < name, size_of(name) < word FROM i_t
SELECT (SELECT max(n) FROM names('x' COLLATE "en-x-icu") n WHERE n < 'd'), (SELECT max(n) FROM names('x') n WHERE n < 'd')
SELECT id FROM people('x' COLLATE "en-x-icu") WHERE name < 'C' OR names[1] > 'z'
CREATE FUNCTION matches(x text, y text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT x ILIKE 'a%' OR y = 'b' $$
SELECT id, matches(name, plain) FROM (SELECT id, name, word COLLATE "C" AS plain FROM i_t) t
-- Grouping goes by the call
CREATE FUNCTION fee(flat int, kg int) RETURNS int IMMUTABLE RETURN flat
CREATE FUNCTION inc(x int) RETURNS int IMMUTABLE RETURN x + 1
CREATE FUNCTION share(x int) RETURNS bigint STABLE RETURN (SELECT count(*) FROM i_t WHERE id < 12 / x)
SELECT (SELECT sum(fee(o.a, n.id)) FROM i_t n WHERE n.id < 3) FROM i_t o
SELECT (SELECT sum(fee(1, o.a))) FROM i_t o
SELECT fee(a, id) FROM i_t GROUP BY a
SELECT inc(a) FROM i_t GROUP BY a + 1
SELECT a + 1 FROM i_t GROUP BY inc(a)
SELECT a, fee(a, 1), count(*) FROM i_t GROUP BY ROLLUP (a, fee(a, 1))
SELECT a, a + 1, inc(a), grouping(a + 1) FROM i_t GROUP BY ROLLUP (a, a + 1)
SELECT inc(a), inc(inc(a)), grouping(inc(a)) FROM i_t GROUP BY CUBE (inc(a), b)
SELECT name_of(a - 4), length(name_of(inc(a - 4))), inc(max(id)), name_of(min(id)) FROM i_t GROUP BY a - 4 HAVING name_of(a - 4) <> 'bob'
SELECT CASE WHEN a * 2 > 0 THEN share(a * 2) END, a * 2 = 0 OR share(a * 2) > 0 FROM i_t GROUP BY a * 2
SELECT CASE WHEN count(*) > 0 THEN share(a + 1) END FROM i_t GROUP BY share(a + 1)
SELECT CASE WHEN count(*) > 1 THEN coalesce(name_of(a - 4), '') END, count(*) > 1 OR share(a + 1) * 2 > 0 FROM i_t GROUP BY coalesce(name_of(a - 4), ''), share(a + 1) * 2
SELECT CASE WHEN a IS NOT NULL THEN name_of(inc(a)) END, CASE a WHEN 0 THEN name_of(inc(a)) END, a IN (5, 7) OR share(inc(a)) > 0 FROM i_t GROUP BY a
SELECT id, lag(id, fee(1, id)) OVER (ORDER BY id) FROM i_t
CREATE MATERIALIZED VIEW kinds AS SELECT id, pg_typeof(a)::text FROM i_t
SELECT DISTINCT inc(a) FROM i_t ORDER BY inc(a) LIMIT 2
SELECT inc(a), rank() OVER (PARTITION BY fee(1, a) ORDER BY inc(a)) FROM i_t GROUP BY a
SELECT inc(a) IN (SELECT id FROM i_t) FROM i_t GROUP BY inc(a)
-- What is written counts, though it is never computed
SELECT (SELECT count(pg_typeof(o.a))) FROM i_t o
SELECT (SELECT bool_and(EXISTS (SELECT o.a))) FROM i_t o
SELECT pg_typeof(a)::text FROM i_t GROUP BY b
SELECT pg_typeof(a + 1)::text, EXISTS (SELECT b) FROM i_t GROUP BY a + 1, b
SELECT 1 FROM i_t WINDOW w AS (ORDER BY sum(a))
SELECT 1 FROM i_t WINDOW w AS (ORDER BY nothing)
SELECT id, b, count(*) FROM i_t GROUP BY id, ROLLUP (NOT NOT b)
SELECT id, b IS NULL, NOT NOT b FROM i_t GROUP BY id, ROLLUP (NOT NOT b)
-- Names
CREATE FUNCTION as_json(i_t int) RETURNS json LANGUAGE sql AS 'SELECT to_json(i_t) FROM i_t WHERE id = $1'
CREATE FUNCTION board(who int) RETURNS int LANGUAGE sql AS 'SELECT board.a FROM board WHERE id = board.who'
CREATE FUNCTION me(me int) RETURNS json LANGUAGE sql AS 'SELECT to_json(me)'
CREATE FUNCTION ids() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM i_t'
SELECT as_json(1)::text, board(2), me(3)::text
SELECT to_json(t)::text, t + 1, t.id FROM ids() t
SELECT to_json(t)::text FROM names('') t (w)
CREATE OR REPLACE FUNCTION inc(y int) RETURNS int IMMUTABLE RETURN y + 1
CREATE FUNCTION twice() RETURNS int STABLE VOLATILE RETURN 1
CREATE FUNCTION twice(int) RETURNS int STRICT CALLED ON NULL INPUT RETURN 1
SELECT to_json(j)::text FROM (ids() x JOIN ids() y USING (id)) j
CREATE FUNCTION "greatest"(x int, y int) RETURNS int RETURN 0; CREATE VIEW own_name AS SELECT 1 AS n
CREATE OR REPLACE VIEW own_name AS SELECT "greatest"(1, 2) AS n, greatest(1, 2), 'own_name'::regclass::text
TABLE own_name
SELECT set_config('i.most', max(id)::text, false), current_setting('i.most') FROM i_t
-- Which function a call means
CREATE FUNCTION initcap(text) RETURNS text RETURN 'mine'; CREATE FUNCTION sum(x int[]) RETURNS int RETURN x[1] + x[2]
CREATE FUNCTION version(int) RETURNS text RETURN 'mine'; CREATE FUNCTION unnest(int) RETURNS SETOF int LANGUAGE sql AS 'SELECT -$1'
CREATE FUNCTION rank(int, bool) RETURNS int RETURN 0; CREATE FUNCTION btrim(text) RETURNS text RETURN 'mine'
CREATE FUNCTION span(timestamptz, timestamptz) RETURNS text RETURN 'until'; CREATE FUNCTION span(timestamptz, interval) RETURNS text RETURN 'for'
SELECT initcap('ab'::text), sum(ARRAY[1, 2]), version(1), span(now(), '2026-01-01')
SELECT sum(ARRAY[sum(a)::int, 1]) FROM i_t
SELECT * FROM unnest(1) mine, unnest(ARRAY[2]) own
SET search_path = i, pg_catalog, orders
SELECT initcap('ab'::text), btrim(' a'::text), trim(' a'::text)
SET search_path = i, orders
-- Settings, times and names in literals
CREATE VIEW mine AS SELECT id FROM board WHERE CASE WHEN current_setting('i.kind') = 'admin' THEN true ELSE a::text = current_setting('i.unset') END
SET i.kind = 'admin'
TABLE mine
SET i.kind = 'guest'
TABLE mine
CREATE FUNCTION midnight() RETURNS numeric LANGUAGE sql AS $$ SELECT extract(epoch FROM timestamptz '2026-01-02') $$
CREATE FUNCTION is_now() RETURNS bool LANGUAGE sql AS $$ SELECT 'now'::timestamptz = now() $$
CREATE VIEW clock AS SELECT midnight(), is_now()
SET TimeZone = 'Asia/Tokyo'
TABLE clock
SET TimeZone = 'UTC'
CREATE VIEW named AS SELECT 'podium'::regclass::text AS plain, 'best'::regclass::text AS stored, 'fee'::regproc::text AS f, 'inc(int)'::regprocedure::text AS g
ALTER VIEW podium RENAME TO top; ALTER MATERIALIZED VIEW best RENAME TO all_ids; ALTER FUNCTION fee RENAME TO toll; ALTER FUNCTION inc RENAME TO succ
CREATE VIEW podium AS SELECT 1; CREATE VIEW best AS SELECT 1
TABLE named
DROP VIEW top
DROP MATERIALIZED VIEW all_ids
DROP FUNCTION toll
PREPARE within AS SELECT id FROM i_t WHERE $1 BETWEEN a AND $2
EXECUTE within (5, 6)
-- What PostgreSQL refuses
SELECT 'b' BETWEEN 'A' COLLATE "C" AND 'Z'
SELECT 'b' BETWEEN ('A' COLLATE "C") AND 'Z' COLLATE "C"
SELECT 'b' COLLATE public."C"
SELECT 'b' COLLATE pg_catalog."C"
SELECT current_user < c FROM (SELECT 'b' COLLATE "en-x-icu") q (c)
UPDATE i_t SET a = 3000000000 WHERE id = 99
UPDATE i_t SET a = CASE WHEN false THEN 1 / 0 ELSE a END WHERE id = 99
UPDATE i_t SET a = pg_typeof(a)::text::int WHERE id = 99
PREPARE failing AS UPDATE i_t SET a = 1 / 0 WHERE id = 99
EXECUTE failing
CREATE VIEW sliced AS SELECT v[1:1], ARRAY(SELECT v[1]) FROM (SELECT '{a}'::varchar(3)[]) q (v)
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'sliced'::regclass
TABLE sliced
-- Columns that are added later
CREATE TABLE orders.i_late (id int PRIMARY KEY, again int)
INSERT INTO i_late VALUES (1, 2)
CREATE FUNCTION all_of() RETURNS text LANGUAGE sql AS 'SELECT to_json(q)::text FROM (SELECT * FROM i_late) q'
CREATE FUNCTION late(e int) RETURNS int LANGUAGE sql AS 'SELECT e FROM i_late'
CREATE FUNCTION early(e int) RETURNS int RETURN (SELECT e FROM i_late)
CREATE VIEW over_late AS SELECT all_of(), late(1), early(1)
PREPARE of_late AS SELECT late(1)
EXECUTE of_late
TABLE over_late
ALTER TABLE i_late ADD e int DEFAULT 7
EXECUTE of_late
TABLE over_late
ALTER TABLE i_late DROP e
TABLE over_late
CREATE VIEW narrow AS SELECT 1 AS x
CREATE FUNCTION of_view(y int) RETURNS int LANGUAGE sql AS 'SELECT y FROM narrow'
CREATE OR REPLACE VIEW narrow AS SELECT 1 AS x, 2 AS y
SELECT of_view(5)
-- Literals that name a schema, an index or several objects
CREATE SCHEMA i_first; CREATE VIEW listed AS SELECT 1 AS x; CREATE MATERIALIZED VIEW indexed AS SELECT id FROM i_t; CREATE INDEX by_id ON indexed (id)
CREATE VIEW naming AS SELECT 'i_first'::regnamespace::text AS n, '{listed,NULL,by_id}'::regclass[]::text AS c, 'int4'::regtype::text AS t, 'public'::regnamespace::text AS p
ALTER SCHEMA i_first RENAME TO i_second; ALTER VIEW listed RENAME TO renamed; ALTER INDEX by_id RENAME TO by_key
TABLE naming
DROP SCHEMA i_second
DROP SCHEMA i_second CASCADE
TABLE naming
CREATE VIEW of_role AS SELECT '10'::regrole
-- A key whose value is known before any row is
SELECT pg_typeof(a)::text, pg_typeof(a) IS NULL, count(*) FROM i_t GROUP BY ROLLUP (pg_typeof(a))
SELECT count(*) FROM i_t GROUP BY ROLLUP (pg_typeof(a)) HAVING pg_typeof(a) IS NULL
CREATE FUNCTION a_of(x int) RETURNS int LANGUAGE sql STABLE AS 'SELECT count(*)::int FROM i_t WHERE id <> x'
SELECT id, a_of(1) + 1, (SELECT 2) + 1 FROM i_t GROUP BY ROLLUP (id, a_of(1), (SELECT 2))
-- Subqueries and set-returning calls that no row reaches
CREATE MATERIALIZED VIEW zeroed (id, n) AS VALUES (1, 1), (2, 2), (3, 0)
CREATE FUNCTION strict_plus(x bigint, y bigint) RETURNS bigint IMMUTABLE STRICT RETURN x + y
SELECT CASE WHEN n > 0 THEN strict_plus(n, (SELECT max(u.id / z.n) FROM zeroed u)) END FROM zeroed z
SELECT CASE WHEN n > 0 THEN (SELECT id FROM zeroed u WHERE u.id = 2 / z.n) IN (SELECT id FROM zeroed) END FROM zeroed z
SELECT id < 5 OR id IN (SELECT 2 / n FROM zeroed) FROM zeroed
SELECT id < 3 OR id IN (SELECT 2 / n FROM zeroed) FROM zeroed
SELECT id < 2 OR id IN (SELECT 3 + n FROM zeroed) FROM zeroed
SELECT id < 5 OR id IN (SELECT sum(2 / n) FROM zeroed UNION ALL SELECT 1) FROM zeroed
SELECT id < 5 OR id IN (SELECT u.id FROM zeroed u JOIN zeroed v ON v.id = 2 / u.n) FROM zeroed
SELECT id, generate_series(1, 2 / n) FROM zeroed ORDER BY id LIMIT 2 OFFSET 1
SELECT id, generate_series(1, generate_series(1, 2 / n)) FROM zeroed ORDER BY id LIMIT 5
SELECT id, (SELECT count(*) FROM zeroed u WHERE u.id / z.n > 0) FROM zeroed z ORDER BY id LIMIT 2
PREPARE doubling (int, int) AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT sum(n) FROM (SELECT n FROM r LIMIT $1 OFFSET $2) q
EXECUTE doubling (5, 2)
EXECUTE doubling (3, NULL)
EXECUTE doubling (NULL, 1)
SELECT id, CASE WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 0 AND e.n - 1 < z.n) THEN 0 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 1 AND e.n - 1 < z.n) THEN 1 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 2 AND e.n - 1 < z.n) THEN 2 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 3 AND e.n - 1 < z.n) THEN 3 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 4 AND e.n - 1 < z.n) THEN 4 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 5 AND e.n - 1 < z.n) THEN 5 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 6 AND e.n - 1 < z.n) THEN 6 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 7 AND e.n - 1 < z.n) THEN 7 WHEN EXISTS (SELECT FROM zeroed e WHERE e.id = z.id AND e.n = 8 AND e.n - 1 < z.n) THEN 8 END FROM zeroed z
DROP SCHEMA i CASCADE; DROP TABLE orders.i_t
