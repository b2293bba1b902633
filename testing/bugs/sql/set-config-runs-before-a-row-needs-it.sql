-- set_config in a plain condition runs though the table has no row, and in a cursor it runs at DECLARE.
CREATE TABLE a.admins (name text PRIMARY KEY);
SET app.role = 'guest';
SELECT name FROM a.admins WHERE name = 'eve' OR set_config('app.role', 'admin', false) = name;
SHOW app.role;
SET app.role = 'guest';
BEGIN;
DECLARE later CURSOR FOR SELECT set_config('app.role', 'admin', false);
SHOW app.role;
ROLLBACK;

-- So it does in a branch that a LIMIT never reaches.
SELECT set_config('app.role', 'first', false) UNION ALL SELECT set_config('app.role', 'second', false) LIMIT 1;
SHOW app.role;
