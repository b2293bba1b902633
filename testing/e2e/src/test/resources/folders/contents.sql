-- What scripts/keep-folder puts in a kept folder: once with :part set to a, and after a checkpoint once with b.
\set t orders.kinds_ :part
\set big shipments.big_ :part
\set gone orders.gone_ :part
\set order_ticks orders.ticks_ :part
\set shipment_ticks shipments.ticks_ :part
\set copy kinds_ :part
\set joined joined_ :part
\set ranked ranked_ :part
\set past past_ :part
\set failing failing_ :part
\set reader reader_ :part
\set readers readers_ :part

CREATE TABLE :order_ticks (id integer PRIMARY KEY, n integer);
CREATE TABLE :shipment_ticks (id integer PRIMARY KEY, n integer);
INSERT INTO :order_ticks VALUES (1, 0);
INSERT INTO :shipment_ticks VALUES (1, 0);

CREATE TABLE :t (id integer, k text, old text, amount numeric(8, 2) NOT NULL DEFAULT 1.5, f float8, b boolean, d date,
  at timestamptz, i interval, u uuid, raw bytea, doc jsonb, tags text[], PRIMARY KEY (id, k));
INSERT INTO :t VALUES (1, 'é', 'dropped', -12.34, 0.1, true, '2024-02-29', '2024-02-29 01:02:03.5Z', '1 mon 2 days',
  '00000000-0000-0001-0000-000000000002', '\x00ff', '{"a": [1, null]}', '{x,NULL}');
INSERT INTO :t (id, k) VALUES (2, 'b'), (3, 'c');
DELETE FROM :t WHERE id = 3;
ALTER TABLE :t DROP COLUMN old;
ALTER TABLE :t ADD COLUMN added integer DEFAULT 7;
UPDATE :t SET added = 8 WHERE id = 2;

-- Big enough to be logged in pieces, and searched often enough to be given an index.
CREATE TABLE :big (id integer PRIMARY KEY, n integer);
INSERT INTO :big VALUES (0, 0);
TRUNCATE :big;
INSERT INTO :big SELECT id, id % 100 FROM generate_series(1, 2100) id;
DELETE FROM :big WHERE n = 97;
DELETE FROM :big WHERE n = 98;
DELETE FROM :big WHERE n = 99;
DELETE FROM :big WHERE n = 96;

CREATE TABLE :gone (id integer PRIMARY KEY);
INSERT INTO :gone VALUES (1);
DROP TABLE :gone;

CREATE MATERIALIZED VIEW :copy AS TABLE :t;
CREATE MATERIALIZED VIEW :joined AS SELECT t.k, 0::bigint AS total FROM :t t;
CREATE MATERIALIZED VIEW :ranked AS SELECT k, rank() OVER (ORDER BY total DESC) FROM :joined;
CREATE MATERIALIZED VIEW :past AS SELECT id FROM :t WHERE at < now();
CREATE MATERIALIZED VIEW :failing AS SELECT 1 / (added - 8) AS n FROM :t;
CREATE INDEX ON :joined (k);

CREATE ROLE :readers;
GRANT SELECT ON :joined TO :readers;
CREATE USER :reader PASSWORD 'reader' IN ROLE :readers;

CREATE OR REPLACE MATERIALIZED VIEW :joined AS
SELECT t.k, sum(b.id) AS total FROM :t t JOIN :big b ON b.n = t.id GROUP BY t.k;
TABLE :ranked;
TABLE :past;
TABLE :copy;
