CREATE TABLE orders.agents (email text, queue text, PRIMARY KEY (email, queue));

CREATE VIEW my_queues AS
SELECT * FROM open_tickets WHERE queue IN (SELECT queue FROM orders.agents WHERE email = freshet.claim('email'));

CREATE ROLE agent;

GRANT SELECT ON my_queues TO agent;
