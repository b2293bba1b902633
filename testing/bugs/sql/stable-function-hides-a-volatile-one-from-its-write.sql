-- A volatile function misses the rows that its statement has stored, if a stable one in FROM calls it. So one number is stored three times.
-- Promise: P71. A refusal would do, as for a direct call.
CREATE TABLE a.t (id int PRIMARY KEY, no int);
CREATE TABLE a.u (id int PRIMARY KEY);
INSERT INTO a.t VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO a.u VALUES (11), (12), (13);
CREATE FUNCTION nn() RETURNS int LANGUAGE sql AS 'SELECT max(no) + 1 FROM a.t';
CREATE FUNCTION numbered() RETURNS TABLE (id int, no int) STABLE LANGUAGE sql AS 'SELECT id, nn() FROM a.u';
INSERT INTO a.t SELECT * FROM numbered();
-- The table must have PostgreSQL's numbers, or be as it was after a refusal.
SELECT array_agg(no ORDER BY no) IN ('{1,2,3,4,5,6}', '{1,2,3}') FROM a.t;
