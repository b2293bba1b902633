-- Cursors that kept their old zone after a first fetch, or were refused though the zone has no part in them.
CREATE TABLE a.g (id int PRIMARY KEY, z timestamptz DEFAULT '2026-03-08 20:00+00');
INSERT INTO a.g VALUES (1), (2), (3);

-- The binder gives a series or a window an order of its own, but PostgreSQL computes each row as it is fetched.
BEGIN;
DECLARE c CURSOR FOR SELECT g, (timestamptz '2026-03-08 20:00+00' + g * interval '1 hour')::date::text FROM generate_series(1, 3) g;
DECLARE d CURSOR FOR SELECT row_number() OVER (ORDER BY id), z::date::text FROM a.g;
FETCH 1 c;
FETCH 1 d;
SET TIME ZONE 'Asia/Tokyo';
FETCH ALL c;
FETCH ALL d;
-- expected (PostgreSQL 18.6), of each: (2, 2026-03-09) (3, 2026-03-09)
-- got:                                 (2, 2026-03-08) (3, 2026-03-08)
ROLLBACK;

-- Neither filter depends on the zone.
BEGIN;
DECLARE c CURSOR FOR SELECT 1 FROM a.g WHERE extract(epoch FROM z) > 0;
SET TIME ZONE 'Asia/Tokyo';
FETCH ALL c;
-- expected: three rows, got: 0A000
ROLLBACK;
BEGIN;
DECLARE c CURSOR FOR SELECT 1 FROM a.g WHERE (z AT TIME ZONE 'UTC')::date > '2020-01-01';
SET TIME ZONE 'Asia/Tokyo';
FETCH ALL c;
-- expected: three rows, got: 0A000
ROLLBACK;

-- A setting that the cursor reads has changed, so this may be refused.
BEGIN;
DECLARE c CURSOR WITH HOLD FOR SELECT current_setting('TimeZone') FROM a.g;
SET TIME ZONE 'Asia/Tokyo';
COMMIT;
FETCH ALL c;
-- expected: Asia/Tokyo three times, got: UTC
