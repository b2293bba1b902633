-- docs/reference/sql.md: "A LIMIT with no WHERE before it ends a recursion". One that is a parameter, as drivers send it, doesn't (P71, P141).
-- The query gives 54000 after 100,000 rounds, or the error of a row past its limit. So it did in 0.4.0.
-- Recursion.stoppedAfter is given only constants.

-- Controls: the number written out.
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 5;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT n FROM r LIMIT 5;

PREPARE counting(int) AS WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT $1;
EXECUTE counting(5);
PREPARE doubling(int) AS WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT n FROM r LIMIT $1;
EXECUTE doubling(5);
PREPARE paging(int) AS WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT n FROM r LIMIT 5 OFFSET $1;
EXECUTE paging(5);
