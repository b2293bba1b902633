-- docs/reference/sql.md: "A subquery is computed only for the rows that reach it in a CASE, COALESCE, AND, OR or FILTER", and
-- "A result can't fail for a row past the LIMIT". An uncorrelated IN is computed though no row reaches it, and gives 22012. So it did in 0.4.0.

CREATE TABLE a.t (id int PRIMARY KEY, n int);
INSERT INTO a.t VALUES (1, 1), (2, 2), (3, 0);

-- Controls: a scalar subquery, and a plain value past the limit.
SELECT CASE WHEN id > 5 THEN (SELECT sum(2 / n) FROM a.t) END FROM a.t;
SELECT id, 2 / n FROM a.t ORDER BY id LIMIT 2;

SELECT CASE WHEN id > 5 THEN id IN (SELECT 2 / n FROM a.t) END FROM a.t;
SELECT id FROM a.t WHERE id < 5 OR id IN (SELECT 2 / n FROM a.t) ORDER BY id;
SELECT coalesce(id > 0, id NOT IN (SELECT 2 / n FROM a.t)) FROM a.t;

-- So is a set-returning function for a row past the limit.
SELECT id, generate_series(1, 2 / n) FROM a.t ORDER BY id LIMIT 2;
