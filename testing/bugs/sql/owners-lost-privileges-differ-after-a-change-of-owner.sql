-- What an owner has lost is kept beside the grants (Property.Renounced), and OWNER TO, DROP OWNED and pg_class don't keep the two in step (P71, P155).
-- So a new owner is denied what it has in PostgreSQL, or may do what was revoked. In 0.4.0 an owner could lose nothing.

CREATE ROLE ana; CREATE ROLE bo; CREATE ROLE cy; GRANT USAGE, CREATE ON SCHEMA a TO ana, bo, cy;

-- Control: a loss passes to the new owner.
CREATE TABLE a.c (id int PRIMARY KEY); ALTER TABLE a.c OWNER TO ana; REVOKE DELETE ON a.c FROM ana; ALTER TABLE a.c OWNER TO bo;
SELECT has_table_privilege('bo', 'a.c', 'DELETE');

-- The second owner has every privilege, and the third gets the first one's loss.
CREATE TABLE a.t (id int PRIMARY KEY); ALTER TABLE a.t OWNER TO ana; GRANT ALL ON a.t TO bo; REVOKE ALL ON a.t FROM ana;
ALTER TABLE a.t OWNER TO bo;
ALTER TABLE a.t OWNER TO cy;
SELECT has_table_privilege('cy', 'a.t', 'SELECT');

-- A REVOKE from the first user, or a GRANT to it, is not kept.
CREATE TABLE a.u (id int PRIMARY KEY); REVOKE DELETE ON a.u FROM CURRENT_USER; ALTER TABLE a.u OWNER TO ana;
SELECT has_table_privilege('ana', 'a.u', 'DELETE');

-- DROP OWNED leaves a role's revoked default.
ALTER DEFAULT PRIVILEGES FOR ROLE ana REVOKE SELECT ON TABLES FROM ana;
DROP OWNED BY ana;
SELECT count(*) FROM pg_default_acl;

-- An owner no longer finds its own materialized view.
CREATE MATERIALIZED VIEW m AS SELECT 1 AS n;
ALTER TABLE m OWNER TO bo; REVOKE SELECT ON m FROM bo;
SET ROLE bo;
SELECT count(*) FROM pg_class WHERE relname = 'm';
