-- A regrole or regnamespace literal in a plain view, or an array of regclass, goes by its name.
-- Promise: P71, and docs/guides/definitions.md: "A definition keeps to the objects that its names meant when you made it".
CREATE ROLE ann;
CREATE VIEW who AS SELECT 'ann'::regrole AS r;
CREATE FUNCTION who() RETURNS text RETURN 'ann'::regrole::text;
CREATE SCHEMA s;
CREATE VIEW place AS SELECT 's'::regnamespace::text AS n;
ALTER SCHEMA s RENAME TO z;
CREATE SCHEMA s;
TABLE place;
DROP SCHEMA z;
CREATE SCHEMA y;
CREATE VIEW place2 AS SELECT 'y'::regnamespace::text AS n;
DROP SCHEMA y;
DROP SCHEMA y CASCADE;
TABLE place2;
CREATE TABLE a.t (id int PRIMARY KEY);
CREATE MATERIALIZED VIEW m AS SELECT id FROM a.t;
CREATE VIEW several AS SELECT '{m,a.t}'::regclass[]::text AS t;
ALTER MATERIALIZED VIEW m RENAME TO n;
CREATE VIEW m AS SELECT 1;
TABLE several;
