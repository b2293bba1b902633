-- PostgreSQL computes a WITH query that is used twice on its own, so the outer query sees only the rows that it gives.
-- Freshet merges it into the outer query, which then fails on a row that the WITH query leaves out.
CREATE TABLE a.fields (id int PRIMARY KEY, kind text);
CREATE TABLE a.entries (id int PRIMARY KEY, field int, value text);
CREATE TABLE a.members (id int PRIMARY KEY, name text);
INSERT INTO a.fields VALUES (1, 'member'), (2, 'note');
INSERT INTO a.entries VALUES (1, 1, '7'), (2, 2, 'hello');
INSERT INTO a.members VALUES (7, 'Ann');
WITH refs AS (SELECT value FROM a.entries e JOIN a.fields f ON f.id = e.field WHERE kind = 'member') SELECT name, (SELECT count(*) FROM refs) FROM a.members m JOIN refs ON m.id = refs.value::int;
