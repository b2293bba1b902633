-- A window's PARTITION BY or ORDER BY that is a key of ROLLUP must see that key's NULL, even if the key simplifies to a constant or a column.
CREATE TABLE a.g (id int PRIMARY KEY, a int, p bool, s text);
INSERT INTO a.g VALUES (1, 1, true, 'x'), (2, 1, false, 'y'), (3, 2, true, 'x');
SELECT CASE WHEN 'x' = 'y' THEN s ELSE 'all' END, sum(count(*)) OVER (PARTITION BY CASE WHEN 'x' = 'y' THEN s ELSE 'all' END) FROM a.g GROUP BY ROLLUP (1) ORDER BY 1;
-- expected (PostgreSQL 18.6): (all, 3) (NULL, 3)
-- got:                        (all, 6) (NULL, 6)
SELECT count(*) OVER (PARTITION BY coalesce(2, a)) FROM a.g GROUP BY ROLLUP (coalesce(2, a)) ORDER BY 1;
-- expected: 1 1, got: 2 2
SELECT rank() OVER (ORDER BY p OR true) FROM a.g GROUP BY ROLLUP (p OR true) ORDER BY 1;
-- expected: 1 2, got: 1 1
