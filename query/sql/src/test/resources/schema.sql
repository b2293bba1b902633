CREATE TABLE s.t (id bigint PRIMARY KEY, a integer, b smallint NOT NULL DEFAULT 3, n numeric(12, 2), x text, v varchar(5), f boolean, d date, ts timestamp, tz timestamp with time zone DEFAULT now(), i interval);
CREATE TABLE s.u (id integer, k integer, a bigint, x varchar(9), "Mixed Case" numeric, PRIMARY KEY (id, k));
CREATE TABLE other.t (id integer PRIMARY KEY, year integer, value text, position integer);
CREATE MATERIALIZED VIEW w AS SELECT a, count(*) AS c FROM s.t GROUP BY a;
CREATE MATERIALIZED VIEW ww (p) AS SELECT a, c FROM w;
