-- A few rare forms are accepted or refused unlike in PostgreSQL, or give another NULL.
-- Promise: P71. See journal/bugs/negation-in-a-grouping-set.md and journal/bugs/settings-differed-from-postgres.md.
CREATE TABLE a.t (id int PRIMARY KEY, c int);

-- Constants are folded before they are matched with keys.
SELECT grouping(2) FROM a.t GROUP BY 1 + 1;
SELECT DISTINCT id + 2 FROM a.t ORDER BY id + (1 + 1);
SELECT abs(1), abs(1) + 1 FROM a.t GROUP BY ROLLUP (abs(1));

SELECT c NOT BETWEEN 1 AND 2 FROM a.t GROUP BY c < 1, c > 2;
SELECT current_setting('wal_level', true) IS NULL;
CREATE VIEW v AS SELECT 'missing'::regclass;
