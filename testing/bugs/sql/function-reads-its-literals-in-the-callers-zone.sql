-- A body after RETURN is parsed when its function is made, so its literals keep that zone. They were read in the caller's.
SET TimeZone = 'UTC';
CREATE FUNCTION cutoff() RETURNS timestamptz LANGUAGE sql RETURN '2026-01-01'::timestamptz;
SET TimeZone = 'Asia/Tokyo';
SELECT extract(epoch FROM cutoff());
