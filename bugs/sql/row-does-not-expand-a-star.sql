-- ROW(t.*) and (t.*, x) give one nested field where PostgreSQL expands the star: {"f1":{"id":1,"v":"a"}} for {"f1":1,"f2":"a"}. Once and as a view.
-- Promise: P71. Cause: sql/bind/RowValues.java:49-52 binds a Star among a row's fields as a whole row.
-- Repeated: 3 of 3 at a71dde28. Control: the last two lines, with the columns written out or no star, agree.
CREATE TABLE a.t (id int PRIMARY KEY, v text)
INSERT INTO a.t VALUES (1, 'a')
SELECT row_to_json(ROW(t.*)) FROM a.t
SELECT json_agg((t.*, 5)) FROM a.t
CREATE MATERIALIZED VIEW v AS SELECT to_jsonb(ROW(t.*)) AS doc FROM a.t
SELECT * FROM v
SELECT row_to_json(ROW(t.id, t.v)) FROM a.t
SELECT row_to_json(ROW(t)) FROM a.t
