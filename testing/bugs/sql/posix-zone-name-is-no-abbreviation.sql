-- The name in a POSIX zone is an abbreviation too. Freshet gives 22007.
SET TIME ZONE 'FOO-3';
SELECT timestamptz '2026-06-01 12:00 FOO';
