-- EST5EDT, CST6CDT, MST7MDT and PST8PDT have other rules before 1970 than in PostgreSQL 18.6, which takes each for a city.
-- Promise: P71 and P73. See "Time zone rules" in journal/regression-suite.md.
SELECT timestamptz '1950-07-01 12:00Z' AT TIME ZONE 'EST5EDT';
