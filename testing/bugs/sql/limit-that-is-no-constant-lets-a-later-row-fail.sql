-- docs/reference/sql.md: "A result can't fail for a row past the LIMIT" (P71). A set-returning function or a correlated subquery can,
-- if the limit is a parameter or a subquery. See journal/bugs/unreached-in-subquery-fails-its-query.md.
CREATE TABLE a.t (id int PRIMARY KEY, n int);
INSERT INTO a.t VALUES (1, 1), (2, 2), (3, 0);

-- Control.
SELECT id, generate_series(1, 2 / n) FROM a.t ORDER BY id LIMIT 2;

PREPARE series AS SELECT id, generate_series(1, 2 / n) FROM a.t ORDER BY id LIMIT $1;
EXECUTE series (2);
PREPARE counts AS SELECT id, (SELECT count(*) FROM a.t u WHERE u.id / t.n > 0) FROM a.t ORDER BY id LIMIT $1;
EXECUTE counts (2);

-- Nor does any limit end a recursion under a set-returning result.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT n, generate_series(1, 2) FROM r LIMIT 3;

-- An IN that no row reaches can also fail, if it is another subquery that keeps the rows away.
SELECT CASE WHEN (SELECT count(*) FROM a.t) > 5 THEN id IN (SELECT 2 / n FROM a.t) END FROM a.t;
