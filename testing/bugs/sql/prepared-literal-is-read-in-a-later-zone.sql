-- PostgreSQL reads a timestamptz literal in the zone of the PREPARE. Freshet reads it again in the zone of each EXECUTE.
PREPARE new_year AS SELECT timestamptz '2030-01-01';
SET TIME ZONE 'Asia/Tokyo';
EXECUTE new_year;
