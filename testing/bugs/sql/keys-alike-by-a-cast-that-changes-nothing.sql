-- Promise: PostgreSQL's answer or 0A000. Keys that differ only by a relabelling cast (varchar to text, dropping a
-- modifier) differ in a window, and are not refused. The same at 890bf751. Cause, by reading: Simplified.of / SimplifiedKeys.add keep such casts, so Grouping.compared sees no alike key.
-- Control: the last two lines, with one spelling of the key, agree.
CREATE TABLE a.t (id int PRIMARY KEY, v varchar(5), n numeric(6,2))
INSERT INTO a.t VALUES (1, 'a', 1), (2, 'b', 2), (3, 'b', 2), (4, 'c', 3)
SELECT rank() OVER (ORDER BY n) FROM a.t GROUP BY CUBE (n::numeric, n) ORDER BY 1
SELECT sum(count(*)) OVER (ORDER BY v DESC) FROM a.t GROUP BY GROUPING SETS (v::text, v)
SELECT count(*) OVER (PARTITION BY n) FROM a.t GROUP BY GROUPING SETS ((n::numeric, n), (n), ())
SELECT rank() OVER (ORDER BY n) FROM a.t GROUP BY CUBE (n) ORDER BY 1
SELECT sum(count(*)) OVER (ORDER BY v DESC) FROM a.t GROUP BY ROLLUP (v)
