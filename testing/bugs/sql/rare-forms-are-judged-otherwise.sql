-- A few rare forms are accepted where PostgreSQL refuses them, or the other way round. None gives a wrong value.
-- Promise: P72. See journal/bugs/negation-in-a-grouping-set.md.
CREATE TABLE a.t (id int PRIMARY KEY, c int);

-- Accepted, with the obvious meaning.
SELECT grouping(2) FROM a.t GROUP BY 1 + 1;
SELECT DISTINCT id + 2 FROM a.t ORDER BY id + (1 + 1);
CREATE VIEW v AS SELECT 'missing'::regclass;
SELECT '1_000'::xid, '0o17'::xid;

-- Refused.
SELECT c NOT BETWEEN 1 AND 2 FROM a.t GROUP BY c < 1, c > 2;
SELECT '(0x10,1)'::point::text;
SELECT jsonb_path_query('"0x10"', '$.double()');
