-- One view a line, over s.t0 and s.t1: (id integer, a integer, b integer, c text, d numeric, e date, f interval).
-- Results are compared as text, so 1.0 and 1.00 differ.

-- USING and NATURAL
SELECT a, x.id, y.b FROM s.t0 x JOIN s.t1 y USING (a)
SELECT a, c, x.id, y.b FROM s.t0 x FULL JOIN s.t1 y USING (a, c)
SELECT * FROM (SELECT a, b FROM s.t0) x NATURAL RIGHT JOIN (SELECT c, a FROM s.t1) y
SELECT d FROM (SELECT a AS d FROM s.t0) x JOIN s.t1 USING (d)
SELECT d FROM (SELECT a AS d FROM s.t0) x LEFT JOIN s.t1 USING (d)
SELECT z.id, a FROM (SELECT id FROM s.t0) z LEFT JOIN (s.t0 x FULL JOIN s.t1 y USING (a)) ON a = z.id
SELECT a, count(*) FROM s.t0 x FULL JOIN s.t1 y USING (a) GROUP BY a

-- Subqueries in the conditions of outer joins
SELECT x.id, y.b FROM s.t0 x LEFT JOIN s.t1 y ON y.a = (SELECT max(a) FROM s.t1 z WHERE z.b = x.b)
SELECT x.id, y.b FROM s.t0 x LEFT JOIN s.t1 y ON EXISTS (SELECT FROM s.t0 z WHERE z.a = x.a AND z.b = y.b)
SELECT x.id, y.b FROM s.t0 x FULL JOIN s.t1 y ON x.a = y.a AND x.b IN (SELECT a FROM s.t1) AND y.b NOT IN (SELECT id FROM s.t0)

-- Outer values that are equal but written differently
SELECT id, (SELECT max(x.d::text || y.id) FROM s.t1 y) FROM s.t0 x
SELECT id, (SELECT count(*) FROM s.t1 y WHERE length(x.f::text) > y.id + 3) FROM s.t0 x
SELECT id, z.* FROM s.t0 x, LATERAL (SELECT d AS p UNION ALL SELECT d * 2) z
SELECT id, (SELECT y.d FROM s.t1 y WHERE y.id = x.a) FROM s.t0 x

-- Correlation
SELECT id, (SELECT count(*) FROM s.t1 y WHERE y.a = x.a HAVING count(*) < 2) FROM s.t0 x
SELECT id, (SELECT count(*) FROM s.t1 y WHERE y.a < x.a AND EXISTS (SELECT FROM s.t0 z WHERE z.b = x.b AND z.a <> y.a)) FROM s.t0 x
SELECT id, (SELECT count(*) FROM (SELECT a FROM s.t1 WHERE b = x.b) p FULL JOIN (SELECT a FROM s.t0 WHERE b < x.a) q USING (a)) FROM s.t0 x
SELECT id, (WITH w AS (SELECT a FROM s.t1 WHERE b <= x.b) SELECT count(*) FROM w WHERE a IN (SELECT a + 1 FROM w)) FROM s.t0 x
SELECT id, (SELECT min(a) FROM s.t1 y WHERE y.b = x.b) NOT IN (SELECT b FROM s.t1 y WHERE y.id > x.id) AS p FROM s.t0 x
SELECT id, (a, b) = (SELECT a, b FROM s.t1 y WHERE y.id = x.id) AS p, (a, b) < ANY (SELECT b, a FROM s.t1) AS q FROM s.t0 x
SELECT id, c LIKE ANY (SELECT c || '%' FROM s.t1) AS p, c NOT LIKE ALL (SELECT c FROM s.t1) AS q FROM s.t0
SELECT id, NULL = ANY (ARRAY(SELECT b FROM s.t1 y WHERE y.a = x.a)) AS p, a <> ALL (NULL::integer[]) AS q, ARRAY[a, NULL] AS r, greatest(a, NULL), concat(c, NULL) FROM s.t0 x
SELECT id, ARRAY(SELECT b FROM s.t1 y WHERE y.a >= x.a ORDER BY id DESC LIMIT 3) FROM s.t0 x
SELECT x.id, z.b FROM s.t0 x, LATERAL (SELECT b FROM s.t1 ORDER BY id LIMIT x.id OFFSET abs(x.a)) z
SELECT id FROM s.t0 ORDER BY id LIMIT (SELECT count(*) FROM s.t1 WHERE a > 1)
SELECT x.id, z.p FROM s.t0 x, s.t1 y JOIN LATERAL (SELECT x.a + y.a AS p OFFSET 0) z ON p > 3

-- Failures that PostgreSQL never reaches
SELECT id, (SELECT 12 / y.b FROM s.t1 y WHERE y.id = x.a) FROM s.t0 x
SELECT id, (SELECT sum(12 / y.b) FROM s.t1 y WHERE y.a = x.a) FROM s.t0 x
SELECT id, CASE WHEN a <> 0 THEN (SELECT sum(y.id / x.a) FROM s.t1 y) END FROM s.t0 x
SELECT id, CASE WHEN a <> 0 THEN (SELECT count(*) FROM s.t1 y WHERE y.id / x.a > 1) END FROM s.t0 x
SELECT id, CASE WHEN a = 0 THEN false ELSE EXISTS (SELECT FROM s.t1 y WHERE y.id = 12 / x.a) END FROM s.t0 x
SELECT id, CASE WHEN a > 2 THEN (SELECT y.id FROM s.t1 y WHERE y.a = x.b) END FROM s.t0 x
SELECT b, CASE WHEN b = 0 THEN NULL WHEN count(*) > 1 THEN 12 / b IN (SELECT a FROM s.t1) END FROM s.t0 GROUP BY b
SELECT id, CASE WHEN a IN (SELECT b FROM s.t1 WHERE b <> 0) THEN CASE b WHEN 0 THEN 0 ELSE (SELECT count(*) FROM s.t1 y WHERE y.id = x.b / x.a + x.a / x.b) END END FROM s.t0 x
SELECT id, (SELECT sum(p) FROM (SELECT ntile(3) OVER (ORDER BY id) AS p FROM s.t1 y WHERE y.a = x.a) z WHERE p > 0) FROM s.t0 x
SELECT id FROM s.t0 x WHERE a <> 0 AND EXISTS (SELECT FROM s.t1 y WHERE y.id / x.a > 1)
SELECT id FROM s.t0 WHERE EXISTS (SELECT 1 / b FROM s.t1) OR NULL < 1 / a

-- Grouping
SELECT x.id, x.c, x.d, count(y.id) FROM s.t0 x LEFT JOIN s.t1 y ON y.a = x.a GROUP BY x.id
SELECT a, (SELECT count(*) FROM s.t1 y WHERE y.b < max(x.b)) FROM s.t0 x GROUP BY a
SELECT (SELECT max(x.a) + count(*) FROM s.t1) AS p FROM s.t0 x
SELECT a + 1 IN (SELECT b FROM s.t1) AS p, sum((SELECT max(id) FROM s.t1 y WHERE y.a = x.b)) FROM s.t0 x GROUP BY a + 1
SELECT (SELECT min(c) FROM s.t1 y WHERE y.a = x.a) AS p, count(*) FROM s.t0 x GROUP BY p
SELECT a, b % 2 AS p, grouping(a, b % 2), count(*) FROM s.t0 GROUP BY CUBE (a, b % 2)
SELECT a, 'k' AS p, count(*) FROM s.t0 GROUP BY GROUPING SETS ((a), (a), (2), (), ())
SELECT a, b FROM s.t0 GROUP BY DISTINCT ROLLUP (a, b), ROLLUP (a) HAVING grouping(b) = 1
SELECT 1 AS p FROM s.t0 HAVING EXISTS (SELECT FROM s.t1)
SELECT a, array_agg(b ORDER BY id DESC), jsonb_agg(c ORDER BY id), var_samp(b), stddev_pop(b), avg(f), sum(d) FROM s.t0 GROUP BY a
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY a) AS p, percentile_cont(0.9) WITHIN GROUP (ORDER BY d DESC) AS q FROM s.t0
SELECT a, percentile_disc(0) WITHIN GROUP (ORDER BY c) AS p, percentile_disc(0.6) WITHIN GROUP (ORDER BY e DESC) FILTER (WHERE b > 0) AS q FROM s.t0 GROUP BY a
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY justify_hours(f) + id * interval '3 days 1 s') AS p, percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY a) AS q FROM s.t0
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY a) FROM s.t0

-- Order and windows
SELECT a, b FROM s.t0 ORDER BY a DESC FETCH FIRST 2 ROWS WITH TIES
SELECT a + 1 AS p FROM s.t0 ORDER BY p OFFSET 1 FETCH FIRST 2 ROWS WITH TIES
SELECT a FROM s.t0 UNION SELECT b FROM s.t1 ORDER BY 1 DESC NULLS LAST LIMIT 2
SELECT DISTINCT ON (a % 2, c) id, c FROM s.t0 ORDER BY c, a % 2, id DESC
SELECT DISTINCT ON (a) id FROM s.t0 ORDER BY a, b IS NULL, -id
SELECT id, percent_rank() OVER w, cume_dist() OVER w, rank() OVER w FROM s.t0 WINDOW w AS (PARTITION BY a > 1 ORDER BY b)
SELECT id, lag(a, 1, -b) OVER w, lead(c, -2, 'none') OVER w, ntile(4) OVER w FROM s.t0 WINDOW w AS (ORDER BY id)
SELECT id, row_number() OVER (ORDER BY a, id) AS p, row_number() OVER (PARTITION BY c ORDER BY id DESC) AS q FROM s.t0
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY a, id) AS p, row_number() OVER (ORDER BY id) AS q FROM s.t0) z WHERE p <= 3 AND q <= 4
SELECT id, count(*) OVER (ORDER BY e DESC RANGE BETWEEN interval '1 day' PRECEDING AND '12 hours' FOLLOWING) FROM s.t0
SELECT id, sum(a) OVER (ORDER BY d RANGE 1.5 PRECEDING), string_agg(c, '-') OVER (ORDER BY id ROWS 2 PRECEDING) FROM s.t0
SELECT a, sum(count(*)) OVER (ORDER BY a), 100 * count(*) / sum(count(*)) OVER () AS p FROM s.t0 GROUP BY a
SELECT id, row_number() OVER (ORDER BY (SELECT max(b) FROM s.t1 y WHERE y.a = x.a), id) IN (SELECT a FROM s.t1) AS p FROM s.t0 x

-- Series and rows without columns
SELECT g, count(id) FROM generate_series(5, -1, -2) g LEFT JOIN s.t0 ON a = g GROUP BY g
SELECT day, id FROM generate_series(timestamp '2024-02-27', '2024-03-02', '1 day') day LEFT JOIN s.t0 ON e = day
SELECT count(*), sum(g), (SELECT count(*) FROM generate_series(2, 1)) AS p FROM generate_series(1, 2500) g
SELECT id, generate_series(1, 2) AS g, generate_series(1, 2) * a AS p FROM s.t0 ORDER BY g DESC, id LIMIT 9
SELECT count(*) FROM (SELECT FROM s.t0 UNION SELECT FROM s.t1) z
SELECT count(*) FROM (SELECT FROM s.t0 EXCEPT ALL SELECT FROM s.t1) z

-- Set-returning functions
SELECT id, g FROM s.t0, generate_series(a::int, b::int) g
SELECT id, g.* FROM s.t0 LEFT JOIN LATERAL generate_series(b::int, 0, -2) WITH ORDINALITY g ON true
SELECT id, generate_series(1, a::int) AS p, unnest(ARRAY[c, 'x']) AS q FROM s.t0
SELECT unnest(string_to_array(c, NULL)) AS letter, count(*) FROM s.t0 GROUP BY 1
SELECT a, unnest(array_agg(b)) FROM s.t0 GROUP BY a
SELECT id, generate_series(1, rank() OVER (ORDER BY a)) FROM s.t0 ORDER BY 2, 1 LIMIT 4
SELECT unnest(string_to_array(unnest(ARRAY[c, 'p,q']), ',')) FROM s.t0
SELECT id, u.* FROM s.t0, unnest(ARRAY[a, b], string_to_array(c, NULL)) WITH ORDINALITY u (p, q, n)
SELECT day::date, count(t.id) FROM generate_series(now()::date - 2, now()::date, '1 day') day LEFT JOIN s.t0 t ON t.e = day::date GROUP BY 1
SELECT m, count(*) FROM generate_series((SELECT min(e) FROM s.t0), (SELECT max(e) FROM s.t1), '40 months') m GROUP BY m
SELECT id, g FROM s.t0, generate_series(d, 3, 0.75) g
SELECT sum(g), count(*) FROM generate_series(-5, 5000, 2) g, s.t0 WHERE id = 1
SELECT * FROM generate_series('2024-03-08'::timestamptz, '2024-03-12', '1 day', 'America/New_York')
SELECT id, g FROM s.t0, generate_series(1, 3, a::int) g
SELECT id, (SELECT sum(x) FROM unnest(ARRAY[a, b]) x), ARRAY(SELECT x FROM unnest(ARRAY[b, a]) x WHERE x > 0 ORDER BY x) FROM s.t0
SELECT id FROM s.t0 WHERE EXISTS (SELECT FROM generate_subscripts(string_to_array(c, NULL), 1, true) i JOIN s.t1 y ON y.a = i)
SELECT id, e.key, value FROM s.t0 t, jsonb_each(to_jsonb(t)) e
SELECT id, key, value FROM s.t0 t, json_each_text(row_to_json(t))
SELECT id, v::text, v ->> 0 AS first, v.value::text AS again FROM s.t0, jsonb_array_elements(jsonb_build_array(a, c, ARRAY[b])) v
SELECT id, json_array_elements_text(json_build_array(a, c)) AS p, jsonb_object_keys(jsonb_build_object('k' || id, 1, 'a', 2)) AS q FROM s.t0
SELECT id, (SELECT count(*) FROM json_array_elements(j) v WHERE v::text <> 'null') FROM (SELECT id, json_build_array(a, b) AS j FROM s.t0) x
SELECT id, v FROM (SELECT id, CASE WHEN a > 1 THEN to_jsonb(ARRAY[b]) ELSE to_jsonb(b) END AS j FROM s.t0) x, jsonb_array_elements(j) v WHERE jsonb_typeof(j) = 'array'
SELECT id, m, w, p FROM s.t0, regexp_matches(c || ' "x', '(.)(b)?', 'g') m, regexp_split_to_table(c, '') w, string_to_table(c, 'a') p
WITH RECURSIVE r (n) AS (SELECT id::bigint FROM s.t0 WHERE a = 1 UNION SELECT u FROM r JOIN s.t1 ON id = n, unnest(ARRAY[a, b]::bigint[]) u) SELECT * FROM r

-- Ordered-set, JSON and two-variable aggregates
SELECT a, percentile_disc(ARRAY[0, 0.5, NULL, 1]) WITHIN GROUP (ORDER BY c DESC) AS p, percentile_cont(ARRAY[0.25, 0.9]) WITHIN GROUP (ORDER BY b) FILTER (WHERE id > 1) AS q FROM s.t0 GROUP BY a
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY id * interval '1 month 1 hour') AS p, percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY a) AS q FROM s.t0
SELECT a, mode() WITHIN GROUP (ORDER BY b) AS p, trim_scale(mode() WITHIN GROUP (ORDER BY d DESC)) AS q, count(DISTINCT c) FROM s.t0 GROUP BY ROLLUP (a)
SELECT a, json_agg(b ORDER BY id)::text AS p, json_agg(t ORDER BY id)::text AS q, jsonb_agg(ARRAY[b] ORDER BY id) AS r, json_agg(DISTINCT c)::text AS s FROM s.t0 t GROUP BY a
SELECT a, json_object_agg(id, c ORDER BY id)::text AS p, jsonb_object_agg(coalesce(c, 'none'), d ORDER BY id) AS q FROM s.t0 GROUP BY a
SELECT x.id, jsonb_agg(y ORDER BY y.id), count(y.*), json_agg(json_build_object('r', (y.a, y.c)) ORDER BY y.id)::text FROM s.t0 x LEFT JOIN s.t1 y ON y.a = x.a GROUP BY x.id
SELECT count(DISTINCT (a, d)), count(DISTINCT ROW(c, f)) AS other FROM s.t0
SELECT regr_count(a, b), round(corr(a, b)::numeric, 9) AS p, round(covar_pop(a, d)::numeric, 9) AS q, round(covar_samp(a, b)::numeric, 9) AS r, round(regr_r2(a, b)::numeric, 9) AS s FROM s.t0
SELECT c, round(regr_slope(a, id)::numeric, 9) AS p, round(regr_intercept(a, id)::numeric, 9) AS q, round((regr_sxx(a, b) + 3 * regr_sxy(a, b) + 7 * regr_syy(a, b) + 11 * regr_avgx(a, b) + 13 * regr_avgy(a, b))::numeric, 9) AS r FROM s.t0 GROUP BY c
SELECT id, round((regr_slope(a, id) OVER (ORDER BY id ROWS 2 PRECEDING))::numeric, 9) AS p, (json_agg(c) OVER (ORDER BY id))::text AS q FROM s.t0

-- Ages, periods and slices
SELECT id, now() - e > f AS p, e - now() >= f AS q, f <= now() - e AS r FROM s.t0
SELECT id, extract(epoch FROM now() - e) / 3600 >= 36 AS p, date_part('day', e - now()) < 0 AS q, (extract(epoch FROM now() - e) / 86400)::int > 1 AS r FROM s.t0
SELECT id FROM s.t0 WHERE extract(epoch FROM now()) - extract(epoch FROM e) > 43200
SELECT x.id, y.id AS other FROM s.t0 x JOIN s.t1 y ON (x.e, x.f) OVERLAPS (y.e::timestamp, y.e + interval '1 day')
SELECT id, (ARRAY[a, b, id])[a:b], (ARRAY[c, 'x'])[:1] AS p, (ARRAY[a, b])[2:] AS q, e + make_interval(hours => b::int, days => a::int) AS r FROM s.t0

-- Joins on inequalities, some with bounds that fail
SELECT x.id, y.id AS other FROM s.t0 x JOIN s.t1 y ON x.c BETWEEN y.c AND y.c || 'b'
SELECT x.id, y.id AS other FROM s.t0 x JOIN s.t1 y ON x.b = y.b AND x.d >= y.a AND x.d < y.a + y.id
SELECT x.id, y.id AS other FROM (VALUES (1), (5)) x (id) JOIN s.t1 y ON x.id < 12 / y.a
SELECT x.id, y.id AS other FROM s.t0 x JOIN (VALUES (1), (5)) y (id) ON 12 / x.a BETWEEN y.id AND y.id + 4

-- A top-k for each row of a join's side, whose other columns are looked up afterwards
SELECT * FROM (SELECT x.*, y.id AS other, row_number() OVER (PARTITION BY x.id ORDER BY y.b, y.id) AS n FROM s.t0 x JOIN s.t1 y ON y.a = x.id AND y.id <> x.b) z WHERE n <= 2
SELECT DISTINCT ON (y.a) y.a, y.id, x.c, x.d, y.c AS own FROM s.t1 y JOIN s.t0 x ON y.a = x.id ORDER BY y.a, x.c, y.id DESC

-- Comparisons with an aggregate of each key
SELECT id FROM s.t0 x WHERE b >= (SELECT avg(b) FROM s.t1 y WHERE y.a = x.a) OR b = (SELECT max(id) FROM s.t1 y WHERE y.a = x.a)
SELECT id FROM s.t0 x WHERE b < (SELECT count(*) + 1 FROM s.t1 y WHERE y.d = x.d AND y.c IS NOT DISTINCT FROM x.c)
SELECT id, mean FROM (SELECT id, b, avg(b) OVER (PARTITION BY a) AS mean FROM s.t0) x WHERE b > mean
SELECT x.id FROM s.t0 x JOIN (SELECT a, min(c) AS first FROM s.t1 GROUP BY a) y ON y.a = x.a AND x.c <> y.first

-- Spellings from dashboards that were once refused
SELECT a, string_agg(DISTINCT c, ', ' ORDER BY c) FROM (SELECT a, c::varchar(5) FROM s.t0) x GROUP BY a
SELECT array_to_json(array_agg(x ORDER BY id))::text FROM (SELECT id, c FROM s.t1) x
SELECT id, (SELECT j FROM (SELECT id, to_json(b) AS j FROM s.t1) y WHERE y.id = x.a)::text AS p, e::timestamptz AT LOCAL AS q FROM s.t0 x
SELECT id, g FROM s.t0 x, generate_series((SELECT min(a) FROM s.t1)::int, b::int, (SELECT count(*) + 1 FROM s.t1 y WHERE y.a = x.a)::int) g

-- An order reaches the query around it
SELECT array_agg(a), string_agg(c, '') FROM (SELECT * FROM s.t0 ORDER BY b DESC NULLS LAST, id) s
SELECT id FROM (SELECT * FROM s.t0 ORDER BY c DESC, id DESC) s WHERE a > 0 LIMIT 3
WITH s AS (SELECT * FROM s.t0 ORDER BY d DESC, id) SELECT id, row_number() OVER (), lead(id) OVER () FROM s
SELECT DISTINCT ON (a) a, id FROM (SELECT * FROM s.t0 ORDER BY a, e DESC, id) s
SELECT id, ARRAY(SELECT x FROM unnest(ARRAY[(id % 4), a, b]) x WHERE x IS NOT NULL) FROM s.t0
SELECT id, array_agg(x) FROM s.t0, unnest(ARRAY[(id % 4), a, b]) x GROUP BY id
SELECT array_agg(id) FROM ((SELECT id FROM s.t1 ORDER BY a, id) UNION ALL (SELECT id FROM s.t0 ORDER BY c DESC, id)) s

-- Lists line up, whichever order they are in
SELECT p, q, r FROM (SELECT array_agg(a) ps, array_agg(c) qs, array_agg(d) rs FROM s.t0 GROUP BY b) g, unnest(ps, qs, rs) u(p, q, r)
SELECT p, q::int FROM (SELECT array_agg(c ORDER BY b) ps, json_agg((id % 4) ORDER BY b) qs FROM s.t0) g, LATERAL (SELECT unnest(ps) p, json_array_elements_text(qs) q) u

-- ORs over both sides of a join
SELECT x.id, y.id AS other FROM s.t0 x JOIN s.t1 y ON x.a = 1 AND y.b = 2 OR x.a % 2 = 0 AND (y.b < 1 OR y.id % 4 IS NULL)
SELECT x.id, y.id AS other FROM s.t0 x LEFT JOIN s.t1 y ON x.a = 1 AND y.b = 2 OR x.b = 0 AND y.a > x.id % 4 AND y.a < 3 WHERE x.id % 4 = 1 AND y.id IS NULL OR x.id % 4 > 1

-- A recursion's rounds
WITH RECURSIVE r(n) AS (SELECT a::bigint FROM s.t0 WHERE id = 1 UNION SELECT y.m FROM r JOIN (SELECT a, min(b)::bigint m FROM s.t1 GROUP BY a) y ON y.a = n) SELECT array_agg(n) FROM r
WITH RECURSIVE r(n, k) AS ((SELECT id::bigint, 0 FROM s.t0 ORDER BY c DESC, id) UNION ALL SELECT n + 10, k + 1 FROM r WHERE k < 2) SELECT array_agg(n) FROM (SELECT n FROM r LIMIT 7) s

-- Subqueries that are computed only for the rows that need them
SELECT id, CASE WHEN a > 1 THEN (SELECT count(*) FROM s.t1 WHERE abs(b) > 1) END AS n FROM s.t0
SELECT id, coalesce(a, (SELECT y.id FROM s.t1 y LEFT JOIN s.t0 z ON z.id = y.a ORDER BY abs(z.b), y.id LIMIT 1)) AS n FROM s.t0
SELECT id, coalesce(a, (SELECT y.id FROM s.t1 y WHERE y.b = x.b ORDER BY abs(y.a), y.id LIMIT 1), (SELECT max(y.id) FROM s.t1 y WHERE y.a = abs(x.b))) AS n FROM s.t0 x
SELECT id FROM s.t0 x WHERE a > 1 OR abs(b) NOT IN (SELECT a FROM s.t1 WHERE abs(b) < 3) OR EXISTS (SELECT FROM s.t1 y WHERE y.a > abs(x.a))
SELECT id, a < 2 AND EXISTS (SELECT FROM (SELECT abs(a) AS k FROM s.t1 GROUP BY 1) g FULL JOIN s.t1 y ON g.k = y.b WHERE y.id IS NULL) AS e FROM s.t0
SELECT b, sum((SELECT count(*) FROM s.t1 y WHERE y.a = abs(x.a))) FILTER (WHERE a > 0) AS n FROM s.t0 x GROUP BY b

-- JSON paths and shapes
SELECT id, jsonb_path_query(jsonb_build_object('items', jsonb_build_array(a, b, c, d)), '$.items[*] ? (@ > 1 || @ starts with "a")') FROM s.t0
SELECT a, count(*) FROM s.t0 WHERE jsonb_build_array(b, d) @@ '$[0] < $[1]' OR jsonb_path_exists(to_jsonb(e), '$.datetime() ? (@ > "2020-01-01".date())') GROUP BY a
SELECT sum(CASE WHEN pg_input_is_valid(c, 'numeric') THEN c::numeric END), count(*) FILTER (WHERE pg_input_is_valid(d::text, 'int2')) FROM s.t0
SELECT x.id, y.id AS fence, point(x.a, x.b) <-> point(y.a, y.b) AS distance FROM s.t0 x JOIN s.t1 y ON polygon(box(point(0, 0), point(y.a, y.b))) @> point(x.a, x.b)
SELECT id, point(a, b) AS place, circle(point(a, b), 2) <-> point(9, 9) AS gap FROM s.t0 ORDER BY point(a, b) <-> point(1, 1), id LIMIT 3
SELECT a, array_agg(point(b, id) ORDER BY id), count(box(point(a, b))) FROM s.t0 GROUP BY a
