-- ROW(t.*) and (t.*, x) give one nested field where PostgreSQL expands the star: {"f1":{"id":1,"v":"a"}} for {"f1":1,"f2":"a"}. Once and as a view.
CREATE TABLE a.t (id int PRIMARY KEY, v text)
INSERT INTO a.t VALUES (1, 'a')
SELECT row_to_json(ROW(t.*)) FROM a.t
SELECT json_agg((t.*, 5)) FROM a.t
CREATE MATERIALIZED VIEW v AS SELECT to_jsonb(ROW(t.*)) AS doc FROM a.t
SELECT * FROM v
SELECT row_to_json(ROW(t.id, t.v)) FROM a.t
SELECT row_to_json(ROW(t)) FROM a.t
