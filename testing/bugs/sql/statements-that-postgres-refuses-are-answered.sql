-- A few statements that PostgreSQL refuses get their obvious answer, and a slice or ARRAY() loses its elements' length.
-- Promise: P71. See journal/bugs/wrong-answers-in-corners-of-sql.md.
CREATE TABLE a.t (id int PRIMARY KEY, k int, c text COLLATE "en-x-icu", v varchar(3)[]);
INSERT INTO a.t VALUES (1, 1, 'b', '{a}');
SELECT c BETWEEN 'A' COLLATE "C" AND 'Z' FROM a.t;
SELECT c COLLATE public."C" FROM a.t;
SELECT current_user < c FROM a.t;
UPDATE a.t SET k = 3000000000 WHERE id = 99;
CREATE VIEW parts AS SELECT v[1:1], ARRAY(SELECT v[1]) FROM a.t;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'parts'::regclass;
