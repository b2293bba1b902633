-- What ToolsTest makes, in Freshet and in PostgreSQL.
CREATE ROLE readers;
CREATE USER ana PASSWORD 'x' IN ROLE readers;
CREATE USER deployer PASSWORD 'x';
CREATE SCHEMA team AUTHORIZATION deployer;
CREATE TABLE orders.loads (id bigint PRIMARY KEY, tenant text NOT NULL, gone int, kg numeric(8, 2) DEFAULT 1.50, due timestamptz DEFAULT now(), stops int[],
    doc jsonb, code varchar(12) DEFAULT 'x', "Odd Name" char(3) COLLATE "C",
    span interval day to second(2), at time(3), d date, r real, b bytea, u uuid);
ALTER TABLE orders.loads DROP COLUMN gone;
CREATE TABLE orders.stops (load_id bigint, n smallint, CONSTRAINT stop_key PRIMARY KEY (n, load_id));
CREATE INDEX by_load ON orders.stops (load_id);
INSERT INTO orders.loads (id, tenant, kg, stops) VALUES (1, 'ana', 10, '{1,2}'), (2, 'ana', 20, '{3}'), (3, 'bo', 5, '{}');
CREATE FUNCTION pounds(kg numeric, factor int DEFAULT 2) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT AS 'SELECT round(kg * factor)';
CREATE FUNCTION team.heavy(least_kg numeric) RETURNS TABLE (id bigint, kg numeric) LANGUAGE sql STABLE BEGIN ATOMIC SELECT id, kg FROM orders.loads WHERE kg > least_kg; END;
CREATE MATERIALIZED VIEW load_totals AS SELECT tenant, count(*) AS loads, sum(kg) AS kg, pounds(sum(kg)) FROM orders.loads GROUP BY tenant;
CREATE INDEX by_loads ON load_totals (loads DESC, tenant);
CREATE VIEW team.mine WITH (security_invoker = true) AS SELECT tenant, loads FROM load_totals WHERE tenant = current_user;
ALTER VIEW team.mine OWNER TO deployer;
GRANT SELECT ON load_totals TO readers;
GRANT INSERT, SELECT ON orders.loads TO ana;
GRANT SELECT ON team.mine TO PUBLIC;
GRANT USAGE ON SCHEMA team TO readers;
ALTER DEFAULT PRIVILEGES FOR ROLE deployer IN SCHEMA team GRANT SELECT ON TABLES TO readers;
ALTER DEFAULT PRIVILEGES FOR ROLE deployer GRANT SELECT ON TABLES TO ana;
ALTER ROLE ana SET statement_timeout = '5s';
COMMENT ON MATERIALIZED VIEW load_totals IS 'By tenant';
COMMENT ON COLUMN orders.loads.kg IS 'It''s weight';
COMMENT ON SCHEMA team IS 'Ours';
COMMENT ON FUNCTION pounds IS 'lb';
COMMENT ON ROLE ana IS 'Ana';
COMMENT ON INDEX by_loads IS 'ix';
