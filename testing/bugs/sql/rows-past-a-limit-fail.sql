-- PostgreSQL reads the first row by its key, and computes the select list for that alone. Freshet computes it for every row,
-- and fails with 22P02 on the second.
CREATE TABLE a.entries (id int PRIMARY KEY, value text);
INSERT INTO a.entries VALUES (1, '7'), (2, 'hello');
SELECT value::int FROM a.entries ORDER BY id LIMIT 1;
