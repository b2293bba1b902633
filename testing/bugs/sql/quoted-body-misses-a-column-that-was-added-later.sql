-- A function whose body is a string keeps to the columns that its tables had when it was made.
-- Promise: P71. PostgreSQL parses such a body at each call. Freshet treats it as PostgreSQL does one in BEGIN ATOMIC.
-- Expected: the new column in the row, and in the place of the parameter. Got: neither.
-- Cause: the body is bound through its stored references, so that the materialized views over it keep their meaning.
CREATE TABLE a.t (id int PRIMARY KEY);
INSERT INTO a.t VALUES (1);
CREATE FUNCTION whole() RETURNS json LANGUAGE sql AS 'SELECT to_json(q) FROM (SELECT * FROM a.t) q';
CREATE FUNCTION late(e int) RETURNS int LANGUAGE sql AS 'SELECT e FROM a.t';
ALTER TABLE a.t ADD e int DEFAULT 7;
SELECT whole();
SELECT late(1);
CREATE MATERIALIZED VIEW m AS SELECT id FROM a.t;
CREATE FUNCTION of_view(y int) RETURNS int LANGUAGE sql AS 'SELECT y FROM m';
CREATE MATERIALIZED VIEW reader AS SELECT of_view(5);
CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT id, 2 AS y FROM a.t;
TABLE reader;
