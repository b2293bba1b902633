-- Where days are counted, PostgreSQL takes an abbreviation that has had several meanings for its whole region.

SELECT date_trunc('day', timestamptz '2012-06-01 12:00+00', 'MSK')::text, date_add(timestamptz '2011-03-26 12:00+00', interval '1 day', 'MSK')::text;
SET TIME ZONE 'Europe/Dublin';
SELECT date_trunc('day', timestamptz '2026-01-15 12:00+00', 'IST')::text, date_subtract(timestamptz '2026-06-15 12:00+00', interval '5 months', 'IST')::text;
SET TIME ZONE 'Europe/London';
SELECT t::text FROM generate_series(timestamptz '2026-03-28 12:00+00', '2026-03-30 12:00+00', interval '1 day', 'BST') t;
SET TIME ZONE 'UTC';
