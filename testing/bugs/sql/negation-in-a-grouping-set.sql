-- PostgreSQL turns NOT id >= 2 into id < 2, which is then NULL where the grouping set leaves that key out. Freshet computes it.
CREATE TABLE a.parcels (id int PRIMARY KEY);
INSERT INTO a.parcels VALUES (1), (2);
SELECT id < 2 AS early, NOT id >= 2 AS also FROM a.parcels GROUP BY id, ROLLUP (id < 2);
