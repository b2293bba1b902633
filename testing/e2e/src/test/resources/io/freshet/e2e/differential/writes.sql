-- One statement a line. PostgreSQL decides what each should do.
CREATE TABLE orders.stock (id bigint PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'none', count integer DEFAULT 1 + 1, price numeric(6, 2))
CREATE TABLE orders.moves (item bigint, n integer, change integer, PRIMARY KEY (n, item))

INSERT INTO orders.stock VALUES (1, 'bolt', 5, 1.005), (2, DEFAULT, DEFAULT, '2') RETURNING *, price * count
INSERT INTO orders.stock (id) SELECT g FROM generate_series(3, 9, 2) g RETURNING id, 'x'
INSERT INTO orders.stock (id, count) VALUES ((SELECT max(id) + 1 FROM orders.stock), (SELECT count(*) FROM orders.stock))
INSERT INTO orders.stock (id) SELECT id + 100 FROM orders.stock ORDER BY id DESC LIMIT 2
INSERT INTO orders.stock (id) SELECT id + 2 FROM orders.stock
INSERT INTO orders.stock (id, name) SELECT 50, 'too long'
INSERT INTO orders.stock DEFAULT VALUES
INSERT INTO orders.moves SELECT g % 4, g, g * 10 FROM generate_series(1, 12) g

-- Conflicts
INSERT INTO orders.stock (id) VALUES (1), (20), (20) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO orders.stock AS s (id, count) VALUES (1, 7), (21, 7) ON CONFLICT (id) DO UPDATE SET count = s.count + excluded.count RETURNING *
INSERT INTO orders.stock AS s (id) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET name = 'big' WHERE s.count > 10
INSERT INTO orders.stock (id) VALUES (22), (22) ON CONFLICT (id) DO UPDATE SET count = 0
INSERT INTO orders.stock (id) VALUES (20) ON CONFLICT (id) DO UPDATE SET id = 23 RETURNING id
INSERT INTO orders.stock (id) VALUES (23) ON CONFLICT (id) DO UPDATE SET id = 1
INSERT INTO orders.stock (id) VALUES (23) ON CONFLICT (id) DO UPDATE SET name = NULL
INSERT INTO orders.stock (id, name) VALUES (23, NULL) ON CONFLICT DO NOTHING
INSERT INTO orders.stock (id, count) SELECT item, sum(change) FROM orders.moves GROUP BY item ON CONFLICT (id) DO UPDATE SET count = excluded.count RETURNING id, count
INSERT INTO orders.stock (id) SELECT item FROM orders.moves ON CONFLICT (id) DO UPDATE SET count = 0
INSERT INTO orders.stock (id) SELECT unnest(ARRAY[2, 900]) ON CONFLICT (id) DO UPDATE SET id = 900
INSERT INTO orders.stock (id) SELECT unnest(ARRAY[2, 2]) ON CONFLICT (id) DO UPDATE SET id = 901 RETURNING id
INSERT INTO orders.stock (id) SELECT 1000 + g % 5000 FROM generate_series(0, 5000) g ON CONFLICT (id) DO UPDATE SET count = 0
BEGIN
INSERT INTO orders.stock (id) SELECT 901 ON CONFLICT (id) DO UPDATE SET count = 7
INSERT INTO orders.stock (id) SELECT 901 ON CONFLICT (id) DO UPDATE SET count = 8
COMMIT
INSERT INTO orders.stock (id, count) SELECT item + 30, n FROM orders.moves ORDER BY n DESC ON CONFLICT DO NOTHING

-- Updates and deletes
UPDATE orders.stock SET (count, price) = (price, count) WHERE id < 3 RETURNING count, price
UPDATE orders.stock s SET count = (SELECT max(change) FROM orders.moves WHERE item = s.id), name = DEFAULT WHERE id < 6
UPDATE orders.stock SET count = (SELECT change FROM orders.moves WHERE item = id)
UPDATE orders.stock s SET count = s.count + m.change FROM orders.moves m WHERE m.item = s.id AND m.n <= 4 RETURNING s.id, s.count, m.n
UPDATE orders.stock s SET count = s.count + 1 FROM orders.moves m WHERE m.item = s.id
UPDATE orders.stock SET id = id + 1000 WHERE id IN (SELECT item FROM orders.moves WHERE n > 10)
UPDATE orders.stock SET count = 1 RETURNING 1 / (id - 5)
WITH gone AS (SELECT item FROM orders.moves) DELETE FROM orders.stock WHERE id NOT IN (TABLE gone) AND id BETWEEN 20 AND 40 RETURNING id
DELETE FROM orders.moves m USING orders.stock s WHERE s.id = m.item AND m.n > 4
DELETE FROM orders.moves WHERE false RETURNING *

-- In a transaction
BEGIN
INSERT INTO orders.moves VALUES (9, 9, 9) RETURNING n
UPDATE orders.stock SET count = change FROM orders.moves WHERE item = id AND n = 9 RETURNING id
DELETE FROM orders.moves RETURNING item, n
ROLLBACK

DROP TABLE orders.stock, orders.moves
