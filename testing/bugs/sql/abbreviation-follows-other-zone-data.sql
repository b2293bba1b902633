-- Whether an abbreviation has had several meanings depends on how the zone data was compiled. PostgreSQL's has winter time in
-- Dublin as a negative daylight saving, so there GMT stands for the whole region. Freshet's data has it as standard time.

SET TIME ZONE 'Europe/Dublin';
SELECT date_trunc('day', timestamptz '2026-06-15 12:00+00', 'GMT')::text;

-- In Windhoek it is the other way round.
SET TIME ZONE 'Africa/Windhoek';
SELECT date_trunc('day', timestamptz '2026-01-15 12:00+00', 'WAT')::text;
