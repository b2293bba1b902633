-- Each line is sent to Freshet and to PostgreSQL, which must give the same rows or the same SQLSTATE.
-- Schemas, owners and the search path
CREATE TABLE orders.d_loads (id int PRIMARY KEY, tenant text NOT NULL, kg numeric(8, 2), note text)
INSERT INTO orders.d_loads VALUES (1, 'd_ana', 10, '1'), (2, 'd_ana', 20, '2'), (3, 'd_bo', 5, 'secret'), (4, 'd_bo', NULL, NULL)
CREATE ROLE d_ana; CREATE ROLE d_bo; CREATE ROLE d_dev; CREATE ROLE d_crew; GRANT d_crew TO d_dev
CREATE SCHEMA d_team AUTHORIZATION d_crew
CREATE SCHEMA d_team
CREATE SCHEMA IF NOT EXISTS d_team
CREATE SCHEMA pg_mine
CREATE SCHEMA d_base
CREATE MATERIALIZED VIEW d_base.loads AS SELECT * FROM orders.d_loads
CREATE MATERIALIZED VIEW d_none.v AS SELECT 1
SELECT count(*) FROM loads
SET search_path = d_none, d_team, "d_base", orders
SELECT current_schema, current_schemas(true), current_setting('search_path')
SELECT count(*) FROM loads JOIN d_loads USING (id) WHERE d_base.loads.id > 1
CREATE VIEW loads AS SELECT id FROM loads WHERE id = 1
SELECT * FROM loads
SELECT 'd_base.loads'::regclass::oid::regclass::text, 'd_team.loads'::regclass::oid::regclass::text
SET search_path = d_base, d_team
SELECT * FROM loads
DROP VIEW loads
DROP VIEW d_team.loads
SET search_path = ''
CREATE VIEW v AS SELECT 1
SET search_path = d_team
SET ROLE d_dev
SELECT current_user
CREATE SCHEMA d_own
CREATE ROLE d_other
CREATE VIEW public.d_v AS SELECT 1
CREATE TABLE orders.d_t (id int PRIMARY KEY)
CREATE MATERIALIZED VIEW total AS SELECT sum(kg) FROM d_base.loads
RESET ROLE; GRANT SELECT ON d_base.loads TO d_dev; SET ROLE d_dev
SELECT count(*) FROM d_base.loads
RESET ROLE; GRANT USAGE ON SCHEMA d_base TO d_dev; SET ROLE d_dev
ALTER DEFAULT PRIVILEGES IN SCHEMA d_team GRANT SELECT ON TABLES TO d_ana
ALTER DEFAULT PRIVILEGES FOR ROLE d_bo GRANT SELECT ON TABLES TO d_dev
GRANT USAGE ON SCHEMA d_team TO PUBLIC
CREATE MATERIALIZED VIEW total AS SELECT sum(kg) FROM d_base.loads
CREATE INDEX by_sum ON total (sum)
DROP MATERIALIZED VIEW d_base.loads
ALTER MATERIALIZED VIEW d_base.loads RENAME TO mine
COMMENT ON MATERIALIZED VIEW d_base.loads IS 'mine'
CREATE INDEX ON d_base.loads (id)
ALTER MATERIALIZED VIEW total OWNER TO d_bo
ALTER MATERIALIZED VIEW total SET SCHEMA d_base
SELECT matviewowner FROM pg_matviews WHERE schemaname = 'd_team'
RESET ALL; SET search_path = d_team
SELECT current_user
SET ROLE d_ana
SELECT * FROM total
SET ROLE d_bo
SELECT * FROM total
SET ROLE d_nobody
BEGIN; SET LOCAL ROLE d_ana
SELECT current_user
COMMIT
SELECT current_user
SET ROLE NONE
DROP ROLE d_dev
DROP SCHEMA d_team
-- Plain views
SET ROLE d_dev
CREATE VIEW mine AS SELECT id, kg, note FROM d_base.loads WHERE tenant = current_user
CREATE VIEW joined WITH (security_barrier) AS SELECT l.* FROM d_base.loads l JOIN d_base.loads m USING (id) WHERE m.tenant = current_user
CREATE VIEW barred WITH (security_barrier = true) AS SELECT * FROM d_base.loads WHERE nullif(tenant, 'd_bo') = current_user
CREATE VIEW chosen (n, heavy) AS SELECT id, kg > 9 FROM d_base.loads WHERE tenant = current_setting('app.tenant', true) ORDER BY kg DESC
CREATE VIEW own WITH (security_invoker) AS SELECT id FROM d_base.loads
CREATE VIEW outer_own AS SELECT * FROM own
CREATE VIEW counted AS SELECT count(*), max(kg) FROM mine
SET ROLE d_ana
SELECT * FROM mine
SELECT * FROM counted
SELECT * FROM mine, d_base.loads
SELECT id FROM barred WHERE note::int > 1
SELECT id FROM joined WHERE note::int > 1
SELECT note::int FROM joined
SELECT a.id FROM joined a JOIN barred b ON a.note::int = b.note::int
SELECT id, (SELECT count(*) FROM joined j WHERE j.note::int <= m.id) FROM mine m
SELECT m.id, c.n FROM mine m LEFT JOIN chosen c ON c.n = m.id
SET app.tenant = 'd_ana'
SELECT array_agg(n) FROM chosen
SELECT to_json(c)::text FROM chosen c LIMIT 1
SELECT * FROM own
SELECT * FROM outer_own
CREATE OR REPLACE VIEW mine AS SELECT 1 AS id
RESET ROLE; REVOKE SELECT ON d_base.loads FROM d_dev
SELECT * FROM mine
SELECT * FROM own
GRANT SELECT ON d_base.loads TO d_dev
CREATE VIEW base AS SELECT id, kg FROM orders.d_loads WHERE kg > 9
CREATE VIEW above AS SELECT * FROM base
CREATE VIEW base AS SELECT 1
CREATE VIEW twice AS SELECT 1 AS a, 2 AS a
CREATE OR REPLACE VIEW base AS SELECT id FROM orders.d_loads
CREATE OR REPLACE VIEW base AS SELECT id, kg::int FROM orders.d_loads
CREATE OR REPLACE VIEW total AS SELECT 1
CREATE OR REPLACE VIEW base AS SELECT id, kg, tenant FROM orders.d_loads WHERE kg > 1
SELECT * FROM above
CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM above
SELECT * FROM kept
DROP VIEW base
DROP VIEW above
DROP MATERIALIZED VIEW base
ALTER TABLE orders.d_loads ADD extra int
CREATE VIEW extras AS SELECT extra FROM orders.d_loads; CREATE VIEW more AS TABLE extras
ALTER TABLE orders.d_loads DROP extra
ALTER TABLE orders.d_loads DROP extra CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'd_team'
DELETE FROM orders.d_loads WHERE id IN (SELECT id + 100 FROM above) RETURNING id
-- Renaming and comments
ALTER VIEW base RENAME TO kept
ALTER VIEW kept RENAME TO other
ALTER VIEW IF EXISTS nothing RENAME TO other
ALTER TABLE base RENAME TO bottom; ALTER VIEW bottom SET SCHEMA d_base; CREATE VIEW base AS SELECT 0 AS id, 0 AS kg
SELECT * FROM above
BEGIN; ALTER MATERIALIZED VIEW kept RENAME TO x; ALTER MATERIALIZED VIEW total RENAME TO kept; ALTER MATERIALIZED VIEW x RENAME TO total
SELECT * FROM kept
COMMIT
SELECT * FROM total, kept
ALTER INDEX by_sum RENAME TO by_kg; ALTER MATERIALIZED VIEW kept SET SCHEMA d_base
SELECT schemaname, tablename, indexname FROM pg_indexes WHERE indexname = 'by_kg'
ALTER SCHEMA d_base RENAME TO d_team
ALTER SCHEMA d_base RENAME TO d_core
SELECT * FROM above, d_core.kept
REFRESH MATERIALIZED VIEW d_core.loads
COMMENT ON VIEW above IS 'it''s above'; COMMENT ON COLUMN above.kg IS 'weight'; COMMENT ON SCHEMA d_team IS 'ours'
COMMENT ON COLUMN above.none IS 'x'
COMMENT ON TABLE above IS 'x'
SELECT obj_description('above'::regclass, 'pg_class'), col_description('above'::regclass, 2), col_description('above'::regclass, 1)
SELECT obj_description(oid, 'pg_namespace'), pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'd_team'
COMMENT ON VIEW above IS NULL
SELECT objsubid, description FROM pg_description WHERE objoid = 'above'::regclass AND classoid = 'pg_class'::regclass
-- Functions
CREATE FUNCTION pounds(kg numeric) RETURNS numeric LANGUAGE sql IMMUTABLE RETURN round(kg * 2.2)
CREATE FUNCTION pounds(numeric) RETURNS numeric LANGUAGE sql RETURN 1
CREATE FUNCTION pounds(what text, times int DEFAULT 2) RETURNS text AS $$ SELECT repeat($1, pounds.times); $$ LANGUAGE sql STRICT
CREATE FUNCTION round(double precision, int) RETURNS numeric LANGUAGE sql RETURN round($1::numeric, $2)
CREATE FUNCTION ratio(a int, b int) RETURNS bigint LANGUAGE sql RETURN CASE WHEN b = 0 THEN NULL ELSE a / b END
CREATE FUNCTION filled(a text) RETURNS text RETURNS NULL ON NULL INPUT LANGUAGE sql RETURN coalesce(a, 'none')
CREATE FUNCTION heaviest(who text) RETURNS int LANGUAGE sql STABLE BEGIN ATOMIC SELECT id FROM d_core.loads WHERE tenant = who ORDER BY kg DESC; END
CREATE FUNCTION over_kg(numeric) RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM d_core.loads WHERE kg > $1)
CREATE FUNCTION summed(n int) RETURNS bigint LANGUAGE sql AS 'SELECT sum(n + id - id) FROM d_core.loads'
CREATE FUNCTION loads_of(who text) RETURNS TABLE (n bigint, weight numeric) LANGUAGE sql AS 'SELECT id, kg FROM d_core.loads WHERE tenant = who'
CREATE FUNCTION upto(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, n)'
CREATE FUNCTION me() RETURNS text LANGUAGE sql RETURN current_setting('app.tenant')
CREATE FUNCTION bad() RETURNS int LANGUAGE sql RETURN 'a'::text
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION bad(a int) RETURNS int LANGUAGE sql AS 'SELECT $2'
CREATE FUNCTION bad(a int, a int) RETURNS int LANGUAGE sql RETURN 1
CREATE FUNCTION bad(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql RETURN 1
CREATE FUNCTION bad() RETURNS int LANGUAGE sql RETURN id
SELECT pounds(10), pounds('a'), pounds('b', 3), pounds(NULL, 1), round(1.256::float8, 2), round(1.256, 1), ratio(1, 0), me(), filled(NULL)
CREATE FUNCTION kind(float8) RETURNS text RETURN 'float'; CREATE FUNCTION kind(date) RETURNS text RETURN 'date'
SELECT kind('1')
CREATE FUNCTION kind(varchar) RETURNS text RETURN 'string'; CREATE FUNCTION lower(int) RETURNS int RETURN 0
SELECT kind('1'), kind(1), round(5, 1), lower('A'), lower(1)
CREATE FUNCTION early() RETURNS timestamptz RETURN '2026-01-01'::timestamptz
CREATE FUNCTION late() RETURNS timestamptz LANGUAGE sql AS $$ SELECT '2026-01-01'::timestamptz $$
SET TimeZone = 'Asia/Tokyo'
SELECT early()::text, late()::text, '2026-01-01'::timestamptz::text
SELECT pounds(true)
SELECT pounds()
SELECT id, pounds(kg), heaviest(tenant), over_kg(kg), summed(id), filled(note) FROM d_core.loads
SELECT tenant, pounds(sum(kg)), over_kg(min(kg)), heaviest(tenant) FROM d_core.loads GROUP BY tenant
SELECT heaviest(tenant), count(*), sum(pounds(kg)) FROM d_core.loads GROUP BY heaviest(tenant)
SELECT pounds(kg) + 1 FROM d_core.loads GROUP BY pounds(kg)
SELECT ratio(id, 2), ratio(id, 2) + 1 FROM d_core.loads GROUP BY 1
SELECT pounds(sum(kg) OVER ()), pounds((SELECT max(kg) FROM d_core.loads i WHERE i.id <= o.id)) FROM d_core.loads o
SELECT over_kg(over_kg(kg)), d_team.pounds(pounds(kg)) FROM d_core.loads
SELECT * FROM loads_of('d_bo')
SELECT id, n FROM d_core.loads, loads_of(tenant) WHERE n <> id
SELECT id, u FROM d_core.loads, upto(id) u
SELECT * FROM pounds(5) p
CREATE MATERIALIZED VIEW weight AS SELECT tenant, pounds(sum(kg)), heaviest(tenant) FROM orders.d_loads GROUP BY 1
SELECT * FROM weight
CREATE VIEW by_setting AS SELECT id, pounds(kg) FROM d_core.loads WHERE tenant = me()
DROP FUNCTION pounds
DROP FUNCTION pounds(numeric)
DROP FUNCTION pounds(int)
DROP FUNCTION IF EXISTS pounds(int)
CREATE OR REPLACE FUNCTION pounds(kg numeric) RETURNS int LANGUAGE sql RETURN 1
CREATE OR REPLACE FUNCTION pounds(kg numeric) RETURNS numeric LANGUAGE sql RETURN kg * 2
ALTER FUNCTION pounds(numeric) RENAME TO doubled
SELECT * FROM by_setting
SELECT proname, pg_get_function_result(oid) FROM pg_proc WHERE proname IN ('doubled', 'loads_of', 'upto')
SET ROLE d_bo
SELECT doubled(1)
SELECT heaviest('d_ana')
RESET ROLE
DROP FUNCTION doubled CASCADE
SELECT * FROM weight
REASSIGN OWNED BY d_dev TO d_crew; DROP OWNED BY d_dev; DROP ROLE d_dev
SELECT DISTINCT viewowner FROM pg_views WHERE viewname IN ('mine', 'counted')
DROP OWNED BY d_crew CASCADE
DROP SCHEMA d_core CASCADE; DROP TABLE orders.d_loads
SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'd\_%'
