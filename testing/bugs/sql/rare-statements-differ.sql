-- An upsert from a query moves a row to a key that a later row has. PostgreSQL gives 21000, and Freshet updates it again.
CREATE TABLE a.slots (id int PRIMARY KEY, day date);
INSERT INTO a.slots VALUES (2, '5000000-01-01');
INSERT INTO a.slots SELECT 2 UNION ALL SELECT 9 ON CONFLICT (id) DO UPDATE SET id = 9;

-- PostgreSQL compares a date past the last timestamp with one. Freshet gives 22008.
SELECT count(*) FROM a.slots WHERE day < timestamp '2021-01-01';

-- PostgreSQL folds this key to a constant, which keeps its value in the subtotal within another expression. Freshet gives NULL.
SELECT coalesce(2, id) + 1, count(*) FROM a.slots GROUP BY ROLLUP (coalesce(2, id));
