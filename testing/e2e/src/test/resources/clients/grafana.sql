-- The kinds of query that Grafana's PostgreSQL data source sends, separated by blank lines. First, those of its
-- settings page and its query builder.
SELECT current_setting('server_version_num')::int / 100 >= 1700 AS recent

SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'

SELECT CASE WHEN quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(path[n]) = '"$user"' THEN user ELSE trim(path[n]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                         array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n,
         string_to_array(current_setting('search_path'), ',') path)
  THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
FROM information_schema.tables
WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog') AND table_name LIKE 'graf%'
ORDER BY CASE WHEN quote_ident(table_schema) IN (
    SELECT trim(path[n])
    FROM generate_series(1, array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n,
         string_to_array(current_setting('search_path'), ',') path) THEN 0 ELSE 1 END, 1

SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('orders.graf'), 1) = 2
  THEN quote_ident(table_schema) = (parse_ident('orders.graf'))[1]
    AND quote_ident(table_name) = (parse_ident('orders.graf'))[2]
  ELSE quote_ident(table_name) = 'orders.graf' END
ORDER BY 1

SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('graf_view'), 1) = 2 THEN false
  ELSE quote_ident(table_name) = 'graf_view' AND quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(path[n]) = '"$user"' THEN user ELSE trim(path[n]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                         array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n,
         string_to_array(current_setting('search_path'), ',') path) END
ORDER BY 1

-- What $__timeGroupAlias, $__timeFilter and a variable of several values become.
SELECT floor(extract(epoch from at)/300)*300 AS "time", region AS metric, avg(amount) AS value
FROM graf_view WHERE at BETWEEN '2024-01-01T00:10:00.123Z' AND '2024-01-01T01:00:00Z' AND region IN ('r0','r1')
GROUP BY 1, 2 ORDER BY 1, 2

-- $__timeEpoch, $__timeFrom, $__unixEpochFilter and $__unixEpochGroup.
SELECT extract(epoch from at) as "time", amount FROM graf_view WHERE at > '2024-01-01T01:30:00Z' ORDER BY 1 LIMIT 5

SELECT floor((id)/60)*60 AS "time", count(*) FROM graf_view WHERE id >= 10 AND id <= 1704070800 GROUP BY 1 ORDER BY 1

-- Variables and annotations.
SELECT DISTINCT region AS __text, upper(region) AS __value FROM graf_view WHERE region LIKE 'r%' ORDER BY 1

SELECT at AS "time", at + interval '1 minute' AS timeend, 'order ' || id AS text, region AS tags
FROM graf_view ORDER BY at DESC LIMIT 3
