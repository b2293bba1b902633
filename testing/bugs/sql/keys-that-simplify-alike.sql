-- Two keys of grouping sets that PostgreSQL simplifies to one expression. Freshet kept each to its own value in a subquery and in a window.
CREATE TABLE a.g (id int PRIMARY KEY, p bool);
INSERT INTO a.g VALUES (1, true), (2, false), (3, true);

-- PostgreSQL's subquery reads the first of the two.
SELECT p = true, (SELECT p::text) FROM a.g GROUP BY GROUPING SETS (p, p = true) HAVING (p = true) IS NOT NULL;

-- PostgreSQL 18.6 gives 1 1 1 2 2, which fits neither key. It is refused now.
SELECT count(*) OVER (PARTITION BY p = true) FROM a.g GROUP BY ROLLUP (p, p = true) ORDER BY 1;

-- A RANGE offset hid the NULL of a key that simplifies to a constant. PostgreSQL gives 1 2, and Freshet gave 1 1.
SELECT rank() OVER (ORDER BY coalesce(2, id) RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM a.g GROUP BY ROLLUP (coalesce(2, id)) ORDER BY 1;
