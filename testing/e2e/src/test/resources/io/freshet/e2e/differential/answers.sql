-- Queries that need no table. Each must give PostgreSQL's rows in PostgreSQL's order, or its SQLSTATE.

-- The lists of a group line up
SELECT array_agg(p) AS ps, array_agg(q) AS qs FROM (VALUES ('a', 2), ('b', 1)) v(p, q)
SELECT string_agg(p, ','), json_agg(q), jsonb_object_agg(p, q), json_object_agg(p, q) FROM (VALUES ('b', 2), ('a', 3), ('b', 1)) v(p, q)

-- An order reaches the query around it
SELECT array_agg(n) FROM (SELECT n FROM generate_series(1, 4) n ORDER BY n DESC) s
SELECT * FROM (SELECT n FROM generate_series(1, 9) n ORDER BY n DESC) s LIMIT 2
SELECT ARRAY(SELECT upper(x) FROM unnest(ARRAY['z', 'm', 'a']) x)
SELECT n FROM (SELECT * FROM (SELECT n FROM generate_series(1, 9) n ORDER BY n % 3, n DESC) a WHERE n <> 6) b OFFSET 1
WITH s AS (SELECT n FROM generate_series(1, 5) n ORDER BY -n) SELECT n, row_number() OVER (), lag(n) OVER (), sum(n) OVER (ROWS 1 PRECEDING) FROM s
WITH s AS (SELECT n FROM generate_series(1, 5) n ORDER BY -n LIMIT 4) SELECT string_agg(n::text, '<'), (SELECT n FROM s LIMIT 1) FROM s
SELECT n, row_number() OVER () FROM unnest('{5,NULL,3,9}'::int[]) n
SELECT DISTINCT ON (n % 2) n FROM (SELECT n FROM generate_series(1, 6) n ORDER BY n % 2, n DESC) s
SELECT g, array_agg(n) FROM (SELECT n % 2 AS g, n FROM generate_series(1, 6) n ORDER BY 1 DESC, 2 DESC) s GROUP BY g ORDER BY g
SELECT n, first_value(n) OVER w, array_agg(n) OVER w FROM (SELECT nullif(n, 2) n FROM generate_series(1, 4) n ORDER BY 1 DESC NULLS LAST) s WINDOW w AS ()
SELECT generate_series(5, 1, -2), unnest(ARRAY['z', 'a'])
SELECT * FROM generate_series(5, 1, -2)
SELECT s, n FROM (VALUES (2), (-2)) v(s), generate_series(0, 2 * s, s) n
SELECT k, x FROM (VALUES ('b', '{3,1}'::int[]), ('a', '{2,0}')) v(k, a) LEFT JOIN LATERAL unnest(a) x ON true
SELECT k, unnest(a) FROM (VALUES ('b', '{3,1}'::int[]), ('a', '{2,0}')) v(k, a) LIMIT 3
SELECT string_agg(key || value, '') FROM json_each_text('{"z": "1", "a": "2"}')
SELECT jsonb_agg(e) FROM jsonb_array_elements('[3, "x", 1, null]') e WHERE e <> '1'
SELECT string_agg(w, ' ') FROM regexp_split_to_table('the quick brown fox', ' ') w
SELECT 3 UNION ALL SELECT 1 UNION ALL (SELECT n FROM generate_series(7, 9) n ORDER BY n DESC) UNION ALL VALUES (5), (4)
SELECT array_agg(x) FROM (SELECT 'z' AS x UNION ALL SELECT 'a') s
SELECT x FROM (SELECT 'z' AS x UNION ALL SELECT 'a') s LIMIT 1
WITH RECURSIVE c(n) AS (SELECT 9 UNION ALL SELECT n - 2 FROM c WHERE n > 2) SELECT array_agg(n) FROM c
SELECT n, rank() OVER (ORDER BY n DESC) FROM generate_series(1, 4) n LIMIT 2
SELECT n % 3 FROM (SELECT n FROM generate_series(1, 7) n ORDER BY n DESC) s ORDER BY n % 3 FETCH FIRST 1 ROW WITH TIES
SELECT DISTINCT ON (k) k, generate_series(1, n) FROM (VALUES (1, 2), (1, 3), (2, 1)) v(k, n) ORDER BY k, n DESC
SELECT DISTINCT ON (g) k, generate_series(1, n) g FROM (VALUES (1, 2), (3, 3), (2, 1)) v(k, n) ORDER BY g, k

-- Grouping columns that share an expression
SELECT n AS p, n AS q FROM (VALUES (7)) v(n) GROUP BY p, CUBE (q) ORDER BY 2
SELECT n AS p, n AS q, n AS r FROM (VALUES (7)) v(n) GROUP BY ROLLUP (1, 2, 3) ORDER BY 1, 2, 3
SELECT n + 1 AS p, n + 1 AS q, count(*) FROM (VALUES (7)) v(n) GROUP BY GROUPING SETS ((n + 1), (q)) ORDER BY p
SELECT n AS p, n AS q FROM (VALUES (7)) v(n) GROUP BY CUBE (q) ORDER BY 1

-- Frames
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'inf' PRECEDING AND CURRENT ROW) FROM (VALUES (1::float8), ('inf')) v(x)
SELECT x, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM (VALUES (1.0), ('inf'), ('-inf'), ('nan'), (NULL)) v(x)
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING) FROM (VALUES (date '2020-01-01'), ('infinity'), ('-infinity')) v(x)
SELECT count(*) OVER (ORDER BY x RANGE 'NaN' PRECEDING) FROM (VALUES (1::float8)) v(x)
SELECT count(*) OVER (ORDER BY x RANGE 1.5 PRECEDING) FROM (VALUES (1)) v(x)

-- Joins that an OR narrows. Trying every pair would take hours.
SELECT count(*) FROM generate_series(1, 10000) x JOIN generate_series(1, 10000) y ON x = 1 AND y = 2 OR x = 3 AND y < 5
SELECT count(*) FROM generate_series(1, 200000) x, generate_series(1, 200000) y WHERE x % 100000 = 1 AND y = 2 OR x = 3 AND (y < 5 OR y = 9)

-- Recursion
WITH RECURSIVE c(n) AS (WITH seed AS (SELECT 5 AS n) SELECT n FROM seed UNION ALL SELECT n + 1 FROM c WHERE n < 7) SELECT * FROM c

-- Time zones
SELECT timestamptz '2027-01-15 12:00+00' AT TIME ZONE 'America/Vancouver' AS t
SELECT timestamptz '1930-07-01 12:00+00' AT TIME ZONE 'Europe/Amsterdam', timestamptz '2300-07-01 12:00+00' AT TIME ZONE 'Australia/Sydney'

-- A LIMIT ends a recursion that has no end
WITH RECURSIVE f(a, b) AS (VALUES (0::numeric, 1::numeric) UNION ALL SELECT b, a + b FROM f) SELECT a FROM f LIMIT 8 OFFSET 2
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n + 1 FROM t) SELECT count(*), max(n) FROM (SELECT * FROM t LIMIT 10) s
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 9), s AS (SELECT n FROM t ORDER BY n DESC) SELECT * FROM s LIMIT 2

-- Intervals in ISO 8601
SELECT interval 'PT004500' AS a, interval 'P00010000' AS b
SELECT interval 'P00021015T103020', interval 'P0002-10-15T10:30', interval 'P1.5e1DT1H1H', interval 'P-00010203.5T-010203', interval 'PT'
SELECT interval 'P1Y2-3'

-- JSON
SELECT ('["x", "y"]'::jsonb)['0'] AS a, ('{"4": "q"}'::jsonb)[4] AS b, ('9'::jsonb)[0] AS c
SELECT j['a'][-1], j['a']['1'][0], j[NULL], j['a'][2147483647] FROM (VALUES ('{"a": [1, "2"]}'::jsonb)) v(j)
SELECT ('[1]'::jsonb)[1::bigint]
SELECT json '{"a": 1, "b": "\ud83d"}' -> 'a'
SELECT json_strip_nulls('{"b": null, "a": [1.0, null, {"c": null}], "a": "\u0041"}'), jsonb_strip_nulls('[null, {"a": [null]}]', true)
SELECT * FROM jsonb_to_recordset('[{"a": 2, "b": {"x": 1}, "c": "2020-01-02"}, {"a": null, "b": null, "d": 1}]') AS t(a int, b jsonb, c date, d text)
SELECT * FROM json_to_record('{"a": "x", "b": 1.25}') AS (a json, b numeric(5, 1))
SELECT * FROM json_to_record('{"a": "long"}') t(a varchar(2))
SELECT * FROM jsonb_to_recordset('[1]') t(a int)

-- Patterns
SELECT length(regexp_replace(E'a\013b', '\s', '')) AS n
SELECT 'go7' SIMILAR TO 'go#"[0-9]#"' ESCAPE '#' AS m
SELECT substring('ab12' FROM '%#"12#"' FOR '#')
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#'), substring('aaa' SIMILAR 'a*#"a*#"a' ESCAPE '#')
SELECT 'a' SIMILAR TO '#"#"#"' ESCAPE '#'
SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)'), regexp_match('abc01234xyz', '(.*?)(\d+)(.*)'), regexp_replace('1234567', '(?<=\d)(?=(\d{3})+$)', ',', 'g')
SELECT regexp_replace('the the cat', '\m(\w+) \1\M', '\1'), 'AB' ~ '(?ix) a b # letters', 'a.b' ~ '***=a.b'
SELECT repeat('a', 100000) ~ '^(a|aa)*(a*)*b', length((regexp_match(repeat('ab', 50000), '^(a|b|ab)*(.*)$'))[1])
SELECT 'abc'::bytea LIKE 'a%'
SELECT '\x00c3a9'::bytea LIKE '___', '\x00'::bytea LIKE '', 'a%'::bytea LIKE 'a#%' ESCAPE '#'

-- Valid SQL is never called a mistake, and a mistake is never accepted
SELECT jsonb_exists_any('{"k": 1}', ARRAY['k'])
SELECT jsonb_contains('[1, 2]', '1'), jsonb_delete('{"a": 1}', 'a'), uuid('a0eebc999c0b4ef8bb6d6bb9bd380a11'), make_interval(days := 2)
SELECT U&'d\0061t\+000061 it''s \\', U&'d!0061!!\' UESCAPE '!' AS U&"\0061"
SELECT (-2)::int2::bytea, '\xfffe'::bytea::int2, '\xfffe'::bytea::int4, normalize(U&'a\0308', NFC), U&'\00E4' IS NFD NORMALIZED
SELECT ARRAY[1] = ARRAY[1::bigint]
SELECT ARRAY['a'::varchar] @> ARRAY['a'::text]
SELECT to_json('a')
SELECT time '1:00' + time '1:00'
SELECT ARRAY[]
SELECT string_agg(DISTINCT x::text, ',' ORDER BY x) FROM (VALUES ('a'::varchar)) v(x)
SELECT sum((SELECT sum(b ORDER BY (SELECT sum(a))) FROM (VALUES (1)) w(b))) FROM (VALUES (1)) v(a)
SELECT 1 / 0 WHERE false
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), (SELECT 1 FROM (SELECT 1 / 0) s)
SELECT pg_typeof(1.5), pg_typeof(ARRAY['a'::varchar(2)]), pg_typeof(pg_typeof(NULL)), pg_typeof(now())::text, pg_typeof(1) = pg_typeof(2), 'a ' || pg_typeof(true), to_json(pg_typeof(1))

-- Dates and times
SELECT '9Jan-08'::date
SELECT '1.years'::interval
SELECT '2014-10-26 00:00 MSK'::timestamptz, '2001-12-27 04:05 MET DST'::timestamptz, '2000-03-15 03:14 PST+8'::timestamptz, 'J2452271.5-08'::timestamptz
SELECT '15:36 America/New_York'::time
SELECT to_date('2005 42 6', 'YYYY WW D'), to_date('21 05 viii', 'CC YY RM'), to_date('44 03 15 BC', 'YYYY MM DD BC'), to_timestamp('2000 -10', 'YYYY TZH')
SELECT to_date('1997-11-Jan', 'YYYY-MM-Mon')
SELECT make_timestamptz(2014, 12, 10, 10, 10, 10, '+16')
SELECT time '1:00' + interval '2562047788 hours', date '2202020-10-05' > timestamp '2020-10-05', right('abc', -2147483648)

-- A recursion gives its rows round by round
WITH RECURSIVE t(n) AS (SELECT 9 UNION SELECT (n + 7) % 10 FROM t) SELECT array_agg(n) FROM t
WITH RECURSIVE t(n) AS (SELECT 9 UNION SELECT n - 2 FROM t WHERE n > 2) SELECT * FROM t LIMIT 2
WITH RECURSIVE t(n, d) AS (VALUES (5, 0), (1, 0) UNION ALL SELECT n * 2, d + 1 FROM t WHERE d < 2) SELECT array_agg(n) FROM t
WITH RECURSIVE t(n) AS (VALUES (3), (1), (3) UNION SELECT n + 2 FROM t WHERE n < 6) SELECT * FROM t

-- Rarer spellings
SELECT n'abc', national character 'a', nchar(2) 'b', 'c'::national char varying(3)
SELECT * FROM cast(1 AS text), trim(' a') t, extract(year FROM date '2020-01-01') e(y), left(t, 1)
SELECT ROW(date '2020-01-01', date '2020-02-01') OVERLAPS ROW(date '2020-01-15', date '2020-01-16')
SELECT json_agg('a')
SELECT lag('a') OVER ()

-- A key of a grouping set stands only for what the query wrote
SELECT k, true AS detail, count(*) FROM (VALUES ('n'), ('n'), ('s')) v(k) GROUP BY ROLLUP (1, 2) ORDER BY 1, 2
SELECT true AS d, count(*) FILTER (WHERE true) AS c FROM (VALUES (1)) v GROUP BY CUBE (1) HAVING 1 = 1 ORDER BY 1
SELECT 0 AS a, 0 AS b, 1 - 1 AS c FROM (VALUES (1)) v GROUP BY ROLLUP (a) ORDER BY a
SELECT 2 AS a, 1 + 1 AS b, grouping(1 + 1) AS g FROM (VALUES (1)) v GROUP BY ROLLUP (1 + 1) ORDER BY 2
SELECT 1 AS level, sum(1) OVER () AS lines FROM (VALUES (1)) v GROUP BY ROLLUP (level) ORDER BY 1
SELECT n = 1 AS k, n IN (1, 2) AS a, nullif(n, 1) AS b, CASE n WHEN 1 THEN 'one' END AS c, n = 1 OR false AS d FROM generate_series(1, 1) n GROUP BY n, ROLLUP (n = 1) ORDER BY 1
SELECT n IS NULL AS k, n IS NOT NULL AS a, n::bigint AS w, n + 5000000000 AS b FROM generate_series(1, 1) n GROUP BY n, ROLLUP ((n IS NULL, n::bigint)) ORDER BY 1
SELECT generate_series(1, count(*)) FROM (VALUES (1)) v GROUP BY 1
SELECT generate_series(1, row_number() OVER ()) FROM (VALUES (1)) v GROUP BY 1

-- Rows and arrays are compared before they become JSON
SELECT jsonb_array_length(jsonb_agg(DISTINCT ARRAY[i])) FROM (VALUES (interval '1 day'), ('24 hours')) v(i)
SELECT jsonb_agg(DISTINCT g) AS a, json_agg(DISTINCT g)::text AS b, to_json(array_agg(DISTINCT g))::text AS c FROM (SELECT n::text AS b, n AS a FROM unnest(ARRAY[2, 10, 1, 2]) n) g
SELECT json_agg(DISTINCT ARRAY[n] ORDER BY ARRAY[n] DESC)::text FROM unnest(ARRAY[2, 10, 1, 2]) n
SELECT json_agg(row_to_json(g) ORDER BY n)::text FROM (SELECT generate_series(1, 2) AS n) g

-- Infinite means, and subscripts of several dimensions
SELECT regr_avgx(1, x) AS a, regr_avgy(-x, 1) AS b, regr_sxx(1, x) AS c FROM (VALUES ('Infinity'::float8), (1)) v(x)
SELECT a[1][1] AS deep, (a[1])[1] AS inside, (ARRAY[1])[1][1] AS plain, ('[[1, 2]]'::jsonb)[0][1] AS path FROM (SELECT ARRAY['[1, 2]'::jsonb] AS a) s
SELECT (ARRAY[1])[1][1][1][1][1][1][1]

-- A cast that gives NULL for a value
SELECT * FROM (SELECT timestamp 'infinity' AS t UNION ALL SELECT '2024-01-01') q WHERE time '01:00' NOT IN (SELECT q.t::time)
SELECT * FROM (SELECT t::time AS clock FROM (SELECT timestamp 'infinity' AS t UNION ALL SELECT '2024-01-01') q) r WHERE clock IS NULL

-- One variable is constant, and the other is not finite
SELECT corr(f, 1), corr(1, f), regr_r2(f, 1), regr_r2(1, f), corr(f, f), regr_r2(f, f) FROM (VALUES ('Infinity'::float8), (1)) v (f)
SELECT percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY i), percentile_cont('{}'::float8[]) WITHIN GROUP (ORDER BY i) FROM generate_series(1, 2) i

-- The keys of grouping sets are found again after simplifying
SELECT i, NOT i >= 2, (i >= 2) = false, (NOT i >= 2)::int, NOT i < 2 FROM generate_series(1, 2) i GROUP BY i, ROLLUP (i < 2) ORDER BY 1, 2
SELECT i, i < 2 FROM generate_series(1, 2) i GROUP BY CUBE (i, NOT i >= 2) ORDER BY 1, 2
SELECT i, i < 2 FROM generate_series(1, 2) i GROUP BY i, ROLLUP (i < 2) HAVING NOT i >= 2 ORDER BY 1, 2
SELECT i, i < 2 FROM generate_series(1, 2) i GROUP BY i, ROLLUP (i < 2) HAVING NOT i >= 2 OR count(*) > 5
SELECT c, NOT c IS NOT NULL, c IS NOT NULL FROM unnest('{1,NULL}'::int[]) c GROUP BY c, ROLLUP (c IS NULL) ORDER BY 1, 2
SELECT i, NOT i NOT IN (1, 3), i NOT IN (1, 3), i = 1 OR i = 3 FROM generate_series(1, 2) i GROUP BY i, ROLLUP (i IN (1, 3)) ORDER BY 1, 2
SELECT s, NOT s LIKE 'a%', NOT s NOT LIKE 'a%' FROM unnest('{a,b}'::text[]) s GROUP BY s, ROLLUP (s NOT LIKE 'a%') ORDER BY 1, 2
SELECT i, NOT i IS DISTINCT FROM 1 FROM generate_series(1, 2) i GROUP BY i, ROLLUP (NOT i IS NOT DISTINCT FROM 1) ORDER BY 1, 2
SELECT i BETWEEN 1 AND 2, count(*) FROM generate_series(1, 3) i GROUP BY ROLLUP (1) HAVING i BETWEEN 1 AND 2
SELECT i, NOT (i >= 2 OR i < 0) FROM generate_series(1, 2) i GROUP BY i, ROLLUP (i < 2 AND i >= 0) ORDER BY 1, 2
SELECT i, CASE WHEN true THEN i END + 2, i + (1 + 1), (SELECT i + 2) FROM generate_series(1, 2) i GROUP BY i, ROLLUP (i + 2) ORDER BY 1, 2

-- A key must be written as it is used
SELECT i + (1 + 1) FROM generate_series(1, 2) i GROUP BY i + 2
SELECT i IN (1, 3) FROM generate_series(1, 2) i GROUP BY i = 1, i = 3
SELECT i NOT IN (1, 3) FROM generate_series(1, 2) i GROUP BY i IN (1, 3)
SELECT i IS NOT NULL FROM generate_series(1, 2) i GROUP BY i IS NULL
SELECT (SELECT i + 1) FROM generate_series(1, 2) i GROUP BY i + 1
SELECT i IS NOT NULL, NOT i IS NULL, i + (1 + 1), i + 2 IN (SELECT 3) FROM generate_series(1, 2) i GROUP BY 1, 2, 3, i + 2 ORDER BY 3
SELECT i + 1 FROM generate_series(1, 2) i JOIN (VALUES (1::bigint)) v (i) USING (i) GROUP BY i
SELECT int8(i) + 1 FROM generate_series(1, 2) i GROUP BY i::bigint ORDER BY 1

-- A fence within a recursive term
WITH RECURSIVE r (n) AS (SELECT 1 UNION (WITH y AS MATERIALIZED (SELECT n FROM r WHERE n < 5) SELECT n + 1 FROM y)) SELECT n FROM r

-- A star within a row stands for its columns
SELECT row_to_json(ROW(t.*))::text, to_jsonb((t.*, 5)), to_jsonb(ROW(t)) FROM (VALUES (1, 'a')) t (id, v)

-- A set-returning function gives its rows though nothing takes its values
SELECT pg_typeof(generate_series(1, 2))::text

-- A date is compared with a timestamp though it is out of that type's range
SELECT d::text, d < timestamp '2021-01-01', d > timestamptz '294276-12-31', d < timestamp 'infinity', d = ANY (ARRAY[timestamp '2020-01-01']), timestamp '2020-01-01' <= ALL (ARRAY[d]) FROM (VALUES (date '5000000-01-01'), ('2020-01-01'), ('infinity')) t (d) ORDER BY d

-- A frame's edge may overflow to an infinity
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 1e308 FOLLOWING AND UNBOUNDED FOLLOWING) FROM unnest('{-Infinity,-1.5e308,0,1.5e308,Infinity,NaN}'::float8[]) x ORDER BY x

-- A key that simplifies to a constant or a bare column
SELECT coalesce(2, a), coalesce(2, a) + 1, grouping(coalesce(2, a)) FROM (VALUES (1), (3)) t (a) GROUP BY ROLLUP (coalesce(2, a)) ORDER BY 1
SELECT count(*) FROM (VALUES (true), (false)) t (b) GROUP BY ROLLUP (b OR true) HAVING b OR true
SELECT b, NOT NOT b, (NOT NOT b)::text FROM (VALUES (true), (false)) t (b) GROUP BY ROLLUP (b, NOT NOT b) ORDER BY 1, 2
SELECT coalesce(2, a) + 1 FROM (VALUES (1), (3)) t (a) WHERE a > 5 GROUP BY ROLLUP (coalesce(2, a))
SELECT count(*) OVER (PARTITION BY coalesce(2, a)), count(*) OVER (ORDER BY coalesce(2, a) RANGE 1 PRECEDING) FROM (VALUES (1), (3)) t (a) GROUP BY ROLLUP (coalesce(2, a)) ORDER BY 1, 2
SELECT rank() OVER (ORDER BY coalesce(2, a) RANGE 1 PRECEDING) FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY ROLLUP (coalesce(2, a)) ORDER BY 1
SELECT count(*) OVER (ORDER BY 1 + 1 RANGE BETWEEN 2 PRECEDING AND 2 PRECEDING) FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY ROLLUP (1 + 1) ORDER BY 1
SELECT rank() OVER (ORDER BY a + 1 RANGE 1 PRECEDING) FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY ROLLUP (a + 1) ORDER BY 1
SELECT p = true, (SELECT p::text) FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY GROUPING SETS (p, p = true) ORDER BY 1, 2
SELECT p = true, p, count(*) FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY GROUPING SETS (p, p = true) ORDER BY 2, 3
SELECT count(a < 2) OVER () FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY (a < 2) = true, ROLLUP (a < 2)
SELECT count(*) OVER (PARTITION BY p) FROM (VALUES (true, 1), (false, 2), (true, 3)) t (p, a) GROUP BY ROLLUP (p, p = true) ORDER BY 1
SELECT a < 2, NOT a >= 2, count(*) OVER () FROM (VALUES (1), (3)) t (a) GROUP BY a, ROLLUP (a < 2) ORDER BY 1, 2
SELECT (a > 1)::text, grouping(a > 1) FROM (VALUES (1), (2)) t (a) GROUP BY GROUPING SETS (NOT a <= 1, a > 1) ORDER BY a > 1, 1

-- JSON paths, shapes and tests of input
SELECT jsonb_path_query('{"a": [1, 2.50, "x"]}', '$.a[*] ? (@ >= $least)', vars => '{"least": 2}'), jsonb_path_exists('1', 'strict $.a', silent => true)
SELECT * FROM jsonb_path_query('{"a": {"x": 1, "y": [2]}}', '$.a.keyvalue().key') WITH ORDINALITY
SELECT jsonb_path_query('[1, "a"]', '$[*].abs()')
SELECT '{"a": 1}' @? '$.a', '{"a": 1}'::jsonb @@ '$.a > 1', '$.a[ 1 ]'::jsonpath
SELECT * FROM jsonb_to_recordset('[{"a": [1, null, "3"], "b": ["x,y", {"k": 1}]}, {"a": "{4}", "b": []}, {"a": null}]') AS t(a int[], b text[])
SELECT * FROM json_to_record('{"a": [1.50, 1e2], "b": ["long"]}') AS t(a text[], b varchar(4)[])
SELECT * FROM jsonb_to_record('{"b": ["long"]}') AS t(b varchar(3)[])
SELECT * FROM jsonb_to_record('{"a": 1}') AS t(a int[])
SELECT * FROM jsonb_to_record('{"a": {}}') AS t(a int[])
SELECT point(1, 2) <-> '(4,6)', (point '(1,2)')[1], (box '(0,0),(2,3)')[0], box(point(0, 0), point(2, 2)) @> point(1, 1), circle '<(0,0),1>' && '<(2,0),1>', @@ box '(0,0),(2,3)'
SELECT DISTINCT point(1, 2)
SELECT point(1, 2) ORDER BY 1
SELECT point(1, 2) = point(1, 2)
SELECT to_jsonb(point(1, 2)), point(polygon '((0,0),(2,0),(1,3))'), ARRAY[box '(0,0),(1,1)', NULL], pg_typeof(point(1, 2))
SELECT sind(30), cosd(60), tand(45), tand(90), cotd(0), asind(0.5), acosd(-0.5), atand(1), atan2d(-1, -1), sind(-180), cosd(270)
SELECT t, pg_input_is_valid(t, 'integer'), pg_input_is_valid(t, 'numeric(3, 1)'), pg_input_is_valid(t, 'varchar(3)'), pg_input_is_valid(t, 'date'), pg_input_is_valid(t, 'int[]'), pg_input_is_valid(t, 'jsonb'), pg_input_is_valid(t, 'timestamp with time zone'), pg_input_is_valid(t, 'uuid'), pg_input_is_valid(t, 'jsonpath'), pg_input_is_valid(t, 'point') FROM (VALUES ('12'), ('100.5'), ('n/a'), ('2027-02-30'), ('2027-01-08'), ('{1}'), ('1,2'), ('9999999999'), (''), (NULL)) v(t)
SELECT pg_input_is_valid('1', 'nosuch')
SELECT pg_input_is_valid('1', 'int, 1')
SELECT t, pg_input_is_valid(t, 'oid'), pg_input_is_valid(t, 'float4'), pg_input_is_valid(t, 'float8'), pg_input_is_valid(t, 'cidr'), pg_input_is_valid(t, 'inet'), pg_input_is_valid('{' || t || '}', 'float8[]') FROM unnest(ARRAY['1_000', '0o17', '08', '0x', '0x1f', ' 0x1f ', '0x_1', '0x.', '0x1p', '0x1p200', '0x1p-2000', '0x0p-2000', '0x123456789', '-nan', 'nan(1)', 'nan(']) t
SELECT t::float4, t::varchar::float8, ARRAY[t, NULL]::float8[], ('{NULL,' || t || '}')::float4[] FROM unnest(ARRAY['0x1f', ' -0X1.8p1', '0x.8', '-0x0', '0x1d', '+NaN', 'inf', '1.5', NULL]) t
SELECT t::cidr FROM unnest(ARRAY['0x1f', '0xc0a8', '0xa/8', '0xe0', '0XC0A80001']) t
SELECT '0x1f'::float8, '{0x10,null}'::float4[], '0xc0a8'::cidr, '010'::oid, '0x1f'::oid
SELECT '1_000'::oid
SELECT t::oid FROM unnest(ARRAY['0o17']) t
SELECT t::float4 FROM unnest(ARRAY['0x1p200']) t
SELECT circle(point(1, 2))
SELECT date(true)

-- A constant key is NULL over no rows, wherever it is written
SELECT abs(1) a, abs(1) + 1 b, abs(1) IS NULL c, coalesce(abs(1), 5) d, abs(-1) e FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (abs(1))
SELECT 1 a, 1 b, 1 + 1 c, 1 + count(*) d, sum(1) e, 2 f, 1::bigint g, 3 - 2 h, (SELECT 1) j, sum(1) OVER () k FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (a)
SELECT 'x' a, 'x' b, 'x' || 'y' c, 'x'::text d, 'x'::varchar e, coalesce(max(i)::text, 'x') f, string_agg('y', 'x') g FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (1)
SELECT 'x'::text a, upper('x') b, concat('x', 1) c, json_build_object('x', count(*))::text d, format('%s', 'x') e FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (1)
SELECT true a, NOT true b, count(*) FILTER (WHERE true) c, CASE WHEN true THEN 'y' ELSE 'n' END d FROM generate_series(1, 0) s(i) GROUP BY GROUPING SETS (a, i, ())
SELECT 2 a, 1 + 1 b, 1 + 1 + 1 c FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (1 + 1)
SELECT abs(1) + 1 b, grouping(abs(1)) FROM generate_series(1, 0) s(i) GROUP BY CUBE (abs(1))
SELECT 1 a, i + 1 b, 1 + 1 c, (i + 1) * 2 d FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (1, 2)
SELECT current_date + 1 > current_date b FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (current_date)
SELECT 1 a, count(*) FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (a) HAVING count(*) < 1
SELECT 1 a, count(*) FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (a) HAVING count(*) >= 1 - 1
SELECT s.*, 2 a, 2 * 3 b FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (1, 2)
SELECT 1 a, count(*) OVER (ROWS 1 PRECEDING), ntile(1) OVER () FROM generate_series(1, 0) s(i) GROUP BY ROLLUP (a)
SELECT abs(1) a, abs(1) + 1 b, abs(1) IS NULL c, coalesce(abs(1), 5) d, abs(-1) e FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (abs(1)) ORDER BY 1, 2
SELECT 1 a, 1 b, 1 + 1 c, 1 + count(*) d, sum(1) e, 2 f, 1::bigint g, 3 - 2 h, (SELECT 1) j, sum(1) OVER () k FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (a) ORDER BY 1, 2
SELECT 'x' a, 'x' b, 'x' || 'y' c, 'x'::text d, 'x'::varchar e, coalesce(max(i)::text, 'x') f, string_agg('y', 'x') g FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (1) ORDER BY 1, 2
SELECT 'x'::text a, upper('x') b, concat('x', 1) c, json_build_object('x', count(*))::text d, format('%s', 'x') e FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (1) ORDER BY 1, 2
SELECT true a, NOT true b, count(*) FILTER (WHERE true) c, CASE WHEN true THEN 'y' ELSE 'n' END d FROM generate_series(1, 2) s(i) GROUP BY GROUPING SETS (a, i, ()) ORDER BY 1, 2, count(*), min(i)
SELECT 1 a, i + 1 b, 1 + 1 c, (i + 1) * 2 d FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (1, 2) ORDER BY 1, 2
SELECT current_date + 1 > current_date b FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (current_date)
SELECT 1 a, count(*) FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (a) HAVING count(*) < 1 ORDER BY 1, 2
SELECT 1 a, count(*) FROM generate_series(1, 2) s(i) GROUP BY ROLLUP (a) HAVING count(*) >= 1 - 1 ORDER BY 1, 2

-- A stored WITH query computes every group, whichever its readers keep
WITH x AS MATERIALIZED (SELECT g, sum(a) / sum(b) AS q FROM (VALUES (1, 6, 2), (2, 6, 0)) t(g, a, b) GROUP BY g) SELECT q FROM x JOIN (VALUES (1), (3)) k(g) USING (g)
WITH x AS (SELECT g, sum(a) / sum(b) AS q FROM (VALUES (1, 6, 2), (2, 6, 0)) t(g, a, b) GROUP BY g) SELECT x.q FROM x JOIN x y USING (g) WHERE g = 1
WITH x AS MATERIALIZED (SELECT g, sum(a) / sum(b) AS q FROM (VALUES (1, 6, 2), (2, 6, 0)) t(g, a, b) GROUP BY g HAVING sum(b) > 0) SELECT q FROM x
WITH x AS (SELECT g, sum(a) / sum(b) AS q FROM (VALUES (1, 6, 2), (2, 6, 0)) t(g, a, b) GROUP BY g) SELECT q FROM x WHERE g = 1
WITH x AS MATERIALIZED (SELECT g, sum(a) / sum(b) AS q FROM (VALUES (1, 6, 2), (2, 6, 0)) t(g, a, b) GROUP BY g) SELECT CASE WHEN n > 1 THEN (SELECT max(q) FROM x) END AS q FROM (VALUES (0), (1)) k(n)

-- No view overlooks an infinite date, unless its query guards against that
SELECT n FROM (VALUES (1, date '2020-01-01'), (2, 'infinity')) t(n, due) WHERE current_date - due > 3
SELECT n FROM (VALUES (1, date '2020-01-01'), (2, '-infinity')) t(n, due), (SELECT current_date AS today) d WHERE due - today <= 3
SELECT n FROM (VALUES (1, date '2020-01-01'), (2, 'infinity'), (3, NULL)) t(n, due) WHERE isfinite(due) AND current_date - due > 3
SELECT n, CASE WHEN isfinite(due) THEN current_date - due < -3 END AS ahead FROM (VALUES (1, date '2020-01-01'), (2, 'infinity'), (3, '5874897-12-31')) t(n, due) ORDER BY n
