-- Promise 6, and docs/guides/clients.md: "Other results follow the new zone, as in PostgreSQL".
-- Any outermost ORDER BY was taken for a sort of the finished rows. PostgreSQL needs none if a window or a subquery
-- has that order, and computes each row at its fetch. The second row is 2024-03-04 there, and was 2024-03-03 here. The last cursor is the control.
CREATE TABLE a.t (id int PRIMARY KEY, k int, ts timestamptz);
INSERT INTO a.t VALUES (1, 1, '2024-03-02 22:30+00'), (2, 2, '2024-03-03 22:30+00');
BEGIN;
DECLARE c CURSOR FOR SELECT ts::date, sum(k) OVER (ORDER BY k) FROM a.t ORDER BY k;
FETCH 1 c;
SET LOCAL TimeZone = 'Asia/Shanghai';
FETCH ALL c;
ROLLBACK;
BEGIN;
DECLARE c CURSOR FOR SELECT ts::date FROM (SELECT * FROM a.t ORDER BY k LIMIT 5) s ORDER BY k;
FETCH 1 c;
SET LOCAL TimeZone = 'Asia/Shanghai';
FETCH ALL c;
ROLLBACK;
BEGIN;
DECLARE c CURSOR FOR SELECT ts::date, sum(k) OVER (ORDER BY k) FROM a.t ORDER BY k + 1;
FETCH 1 c;
SET LOCAL TimeZone = 'Asia/Shanghai';
FETCH ALL c;
ROLLBACK;
