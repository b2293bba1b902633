-- Valid PostgreSQL that Freshet refuses with 0A000.
SELECT t IS NULL FROM s.t
SELECT ROW(1, 2)
SELECT * FROM s.t FOR UPDATE
SELECT * FROM s.t TABLESAMPLE SYSTEM (1)
SELECT ARRAY[[1]]
SELECT B'101'
SELECT U&'a'
SELECT (WITH c AS (SELECT t.a) SELECT max((SELECT a FROM c))) FROM s.t
SELECT random()
SELECT lag(a, a) OVER () FROM s.t
WITH gone AS (DELETE FROM s.t RETURNING id) SELECT * FROM gone
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT DISTINCT n FROM r) SELECT * FROM r
CREATE TABLE s.z (a integer)
CREATE TABLE s.z (a integer PRIMARY KEY, b integer UNIQUE)
CREATE TABLE s.z (a integer PRIMARY KEY CHECK (a > 0))
CREATE TABLE s.z (a bigint PRIMARY KEY REFERENCES s.t)
CREATE TABLE s.z (a serial PRIMARY KEY)
CREATE TABLE s.z AS SELECT 1
CREATE VIEW z AS SELECT 1
CREATE MATERIALIZED VIEW s.z AS SELECT 1
CREATE MATERIALIZED VIEW z AS SELECT 1 WITH NO DATA
CREATE SCHEMA z
ALTER TABLE s.t RENAME TO z
LISTEN z
TRUNCATE s.t, other.t
SELECT to_tsvector('a')
SELECT '{}'::jsonb @? '$.a'
SELECT bit_or(a) FROM s.t
SELECT jsonb_each('{}')
SELECT * FROM jsonb_to_recordset('[]') AS r (a integer)
SELECT rank(1) WITHIN GROUP (ORDER BY a) FROM s.t
SELECT percentile_disc(a) WITHIN GROUP (ORDER BY id) FROM s.t GROUP BY a
SELECT DISTINCT ON (a) generate_series(1, a) FROM s.t
SELECT make_date(year => 1, month => 1, day => 1)
SELECT last_value(a) OVER (ORDER BY a ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING EXCLUDE TIES) FROM s.t
SELECT json_array(1, 2)
SELECT current_time
SELECT substring(a similar 'a' escape '#') FROM (SELECT 'a' AS a) z
