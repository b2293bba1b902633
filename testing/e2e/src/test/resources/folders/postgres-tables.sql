CREATE TYPE priority AS ENUM ('low', 'normal', 'high', 'urgent');
CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE orders (
  id int PRIMARY KEY, status priority, city text, email text COLLATE blind, cod money, slot tstzrange, host inet, device macaddr);
INSERT INTO orders VALUES
  (1, 'low', 'Århus', 'ANN@x.com', 1000, '[2026-01-01 00:00+00, 2026-01-02 00:00+00)', '10.0.0.9', '08:00:2b:01:02:03'),
  (2, 'normal', 'Mumbai', 'Ann@x.com', 60, '[2026-02-01 00:00+00, 2026-02-02 00:00+00)', '10.0.0.10', '08:00:2b:01:02:04'),
  (3, 'urgent', 'München', 'bob@x.com', 700, NULL, NULL, NULL);
CREATE TABLE vehicles (plate text PRIMARY KEY);
CREATE TABLE trucks (PRIMARY KEY (plate)) INHERITS (vehicles);
INSERT INTO trucks VALUES ('rig'), ('van');
