CREATE TABLE orders.tickets (id bigint PRIMARY KEY, queue text NOT NULL);

CREATE MATERIALIZED VIEW open_tickets AS
SELECT queue, count(*) AS tickets FROM orders.tickets GROUP BY queue;
