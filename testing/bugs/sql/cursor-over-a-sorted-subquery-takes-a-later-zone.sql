-- After its first FETCH, PostgreSQL has computed all rows of a sorted subquery or DISTINCT ON. Freshet computed the rest again in a later zone.
-- The first two are refused now. The last, with its ORDER BY outermost, is the control.
CREATE TABLE a.t (id int PRIMARY KEY, ts timestamptz);
INSERT INTO a.t VALUES (1, '2024-03-01 22:30+00'), (2, '2024-03-02 22:30+00');
BEGIN;
DECLARE c CURSOR FOR SELECT * FROM (SELECT id, ts::date FROM a.t ORDER BY -id) s;
FETCH 1 c;
SET LOCAL TimeZone = 'Asia/Shanghai';
FETCH ALL c;
ROLLBACK;
BEGIN;
DECLARE c CURSOR FOR SELECT DISTINCT ON (-id) id, ts::date FROM a.t;
FETCH 1 c;
SET LOCAL TimeZone = 'Asia/Shanghai';
FETCH ALL c;
ROLLBACK;
BEGIN;
DECLARE c CURSOR FOR SELECT id, ts::date FROM a.t ORDER BY -id;
FETCH 1 c;
SET LOCAL TimeZone = 'Asia/Shanghai';
FETCH ALL c;
ROLLBACK;
