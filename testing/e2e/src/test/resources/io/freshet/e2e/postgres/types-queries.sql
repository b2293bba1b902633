-- One query a line, where $ is the source. Each is run at once and as a view, and must give PostgreSQL's rows.
-- A line that starts with a SQLSTATE is a query that must be refused with it.
SELECT * FROM $.t
SELECT * FROM $.accounts
SELECT * FROM $.hosts

-- Enums
SELECT id FROM $.t WHERE p >= 'high' AND role < 'AUDITOR'
SELECT role, min(p), max(p), count(DISTINCT p), array_agg(DISTINCT p ORDER BY p) FROM $.t GROUP BY role
SELECT id, p FROM $.t ORDER BY p DESC NULLS LAST, ps, id LIMIT 20
SELECT id, rank() OVER (ORDER BY p), dense_rank() OVER (PARTITION BY p ORDER BY ps), max(p) OVER (ORDER BY id ROWS 2 PRECEDING) FROM $.t
SELECT t.id, a.login FROM $.t JOIN $.accounts a ON t.p < a.p
SELECT t.id, a.login FROM $.t JOIN $.accounts a USING (p)
SELECT id, p::text, p::text::priority > 'low'::priority, greatest(p, 'medium'), p = ANY (ps), p > ALL (ps), ps @> '{low}', ps::text[], ps[1], p || '!' FROM $.t
SELECT id, enum_first(p), enum_last(NULL::"Role"), enum_range(p, NULL), enum_range(NULL::priority), to_json(ps), p IN ('low', 'high'), coalesce(p, 'low') FROM $.t
SELECT id, CASE p WHEN 'low' THEN 'high' ELSE p END, p BETWEEN 'medium' AND 'high', lv::priority < p, nullif(p, 'low') FROM $.t
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY p), mode() WITHIN GROUP (ORDER BY role), min(p::text) FROM $.t
SELECT id FROM $.t WHERE p > ANY (SELECT p FROM $.accounts) UNION SELECT id FROM $.t WHERE p = (SELECT max(p) FROM $.t)
22P02 SELECT id FROM $.t WHERE p = 'none'
42883 SELECT id FROM $.t WHERE p = role
42883 SELECT id FROM $.t WHERE p = name
42883 SELECT lower(p) FROM $.t

-- Collations
SELECT min(name), max(name), min(code), max(code), min(padded), max(tags), min(swedish), max(swedish), max(name COLLATE "C"), min(code COLLATE "default") FROM $.t
SELECT id, rank() OVER (ORDER BY name), rank() OVER (ORDER BY code), rank() OVER (ORDER BY padded DESC), rank() OVER (ORDER BY tags), rank() OVER (ORDER BY swedish) FROM $.t
SELECT id, rank() OVER (ORDER BY doc ->> 'name'), rank() OVER (ORDER BY doc), rank() OVER (ORDER BY doc -> 'name'), rank() OVER (ORDER BY name || code) FROM $.t
SELECT id, name FROM $.t ORDER BY name, id LIMIT 30
SELECT DISTINCT ON (p) p, name FROM $.t ORDER BY p, name DESC
SELECT DISTINCT name FROM $.t ORDER BY name LIMIT 5
SELECT id FROM (SELECT id FROM $.t ORDER BY lower(name), name, id LIMIT 9) s
SELECT id FROM $.t ORDER BY name FETCH FIRST 9 ROWS WITH TIES
SELECT string_agg(name, ',' ORDER BY name), array_agg(DISTINCT name ORDER BY name), array_agg(name ORDER BY name COLLATE "de-x-icu" DESC), array_agg(DISTINCT padded) FROM $.t
SELECT id, name < 'b', name BETWEEN 'a' AND 'Z', name < code, name < swedish, code < 'b', name COLLATE "C" < 'b', code < 'b' COLLATE "en-x-icu", name > ANY (tags), least(name, 'N'), array_sort(tags) FROM $.t
SELECT id, upper(name), lower(name), initcap(name), upper(code), lower(swedish), upper('München'), upper(doc ->> 'name'), upper(name COLLATE "C"), upper(code COLLATE pg_unicode_fast), casefold(name) FROM $.t
SELECT id, name ILIKE 'müller%', code ILIKE 'müller%', name LIKE '_rhus', name ~* '^mü', name ~ '^\w+\Z', code ~ '^\w+\Z', name ~ '^[[:upper:]]', regexp_replace(name, '\W', '', 'g'), name SIMILAR TO '[[:alpha:]]+' FROM $.t
SELECT t.id, a.login FROM $.t JOIN $.accounts a ON t.name = a.city WHERE t.name < 'B'
SELECT a.id, b.id FROM $.t a JOIN $.t b ON a.name < b.name AND b.name < a.name || 'z' WHERE a.id < 30
SELECT id FROM $.t WHERE name > (SELECT min(name) FROM $.t WHERE name > 'l')
SELECT min(n), max(n) FROM (SELECT name FROM $.t UNION SELECT 'B' UNION ALL SELECT p::text FROM $.t) u(n)
SELECT min(n) FROM (SELECT name FROM $.t WHERE name > 'a' UNION SELECT code FROM $.t WHERE code > 'A') u(n)
SELECT id, (SELECT min(v) FROM (VALUES ('B'), ('a')) x(v)), (SELECT max(tag) FROM unnest(tags) tag), CASE WHEN id > 9 THEN name ELSE 'B' END < 'b' FROM $.t
SELECT lower(name), count(*) FROM $.t GROUP BY lower(name) HAVING lower(name) > 'f'
SELECT name, upper(name), name < 'n', count(*) FROM $.t GROUP BY name
SELECT name COLLATE "C" AS n, count(*) FROM $.t GROUP BY 1 ORDER BY 1 LIMIT 8
SELECT id FROM (SELECT id, name COLLATE "C" AS n, swedish FROM $.t) s WHERE n < 'b' AND n < swedish COLLATE "sv-x-icu"
WITH RECURSIVE r(n, s) AS (SELECT 1, min(name) FROM $.t UNION SELECT n + 1, s || 'x' FROM r WHERE n < 3) SELECT * FROM r
42P22 SELECT id FROM $.t WHERE code < swedish
42P22 SELECT upper(code || swedish) FROM $.t
42P21 SELECT id FROM $.t WHERE name COLLATE "C" < name COLLATE "POSIX"
42804 SELECT id COLLATE "C" FROM $.t
42704 SELECT name COLLATE nowhere FROM $.t

-- A nondeterministic collation
SELECT id FROM $.t WHERE email = 'ann@x.com'
SELECT id, email IN ('BOB@X.COM', 'éva@X.com', 'x'), email = ANY ('{ANN@x.com}'), email COLLATE "C" = 'ann@x.com', email < 'B', email = name, name = 'AMY' COLLATE caseless FROM $.t
SELECT lower(email), count(*) FROM $.t GROUP BY email
SELECT count(DISTINCT email), count(DISTINCT email COLLATE "C"), lower(min(email)), count(DISTINCT ARRAY[email]) FROM $.t
SELECT t.id, a.email FROM $.t JOIN $.accounts a ON t.email = a.email
SELECT id FROM $.t WHERE email NOT IN (SELECT email FROM $.accounts)
SELECT lower(email) FROM (SELECT email FROM $.t EXCEPT SELECT email FROM $.accounts) e
SELECT id, count(*) OVER (PARTITION BY email), rank() OVER (ORDER BY email), (SELECT count(*) FROM $.t u WHERE u.email COLLATE "C" < t.email) FROM $.t
SELECT id, email LIKE 'ANN%', email LIKE '%X.com', email LIKE '_v%.COM', strpos(email, 'X.C'), replace(email, 'n', '-'), split_part(email, 'X', 2), string_to_array(email, 'A') FROM $.t
0A000 SELECT id FROM $.t WHERE email ILIKE 'a%'
0A000 SELECT id FROM $.t WHERE email ~ 'a'

-- citext
SELECT id, login = 'ann@X.com', login = 'ann@X.com'::text, login::text = 'ann@x.com', login < 'B', login IN ('ÉVA@X.COM', 'a', 'b'), login = ANY ('{BOB@x.com}'), name::citext = 'MÜLLER' FROM $.t
SELECT id, split_part(login, '', 2), split_part(''::citext, login, 1) FROM $.t
SELECT lower(login), count(*) FROM $.t GROUP BY login
SELECT count(DISTINCT login), lower(min(login)), lower(max(login)), pg_typeof(min(login))::text FROM $.t
SELECT t.id, a.login FROM $.t LEFT JOIN $.accounts a ON t.login = a.login
SELECT * FROM $.accounts WHERE login = 'Ann@X.com' OR email = 'éva@x.com'
SELECT * FROM $.accounts WHERE login = 'Ann@X.com'
SELECT login, (SELECT city FROM $.accounts b WHERE b.login = upper(a.login)::citext) FROM $.accounts a GROUP BY login
SELECT id, rank() OVER (ORDER BY login), login LIKE 'ANN%', login !~ '^B', login LIKE ANY ('{É%}'), length(login), login || 'X' FROM $.t
SELECT id, strpos(login, 'X'), position('X' IN login), replace(login, 'N', '-'), split_part(login, 'X', 1), translate(login, 'a', '4'), regexp_replace(login, 'N', '', 'g'), regexp_match(login, 'X.*', 'c'), regexp_split_to_array(login, 'X') FROM $.t

-- Money, networks and ranges
SELECT id, price > '500', price * 2, price / 3, price * 1.5, price / '7'::money, price::numeric, (id * 1.25)::money, price + '1', price::text, to_json(price) FROM $.t
SELECT p, sum(price), min(price), max(price), avg(price::numeric), sum(price) FILTER (WHERE id > 1000) FROM $.t GROUP BY p
SELECT id, sum(price) OVER (ORDER BY price, id) FROM $.t
SELECT id, ip << net, ip <<= '10/8', ip < '10.0.0.1', ip = net, host(ip), network(ip), masklen(net), ip::text, net::inet, rank() OVER (ORDER BY ip), rank() OVER (ORDER BY net) FROM $.t
SELECT net, min(ip), max(ip), count(DISTINCT ip) FROM $.t GROUP BY net
SELECT t.id, h.net, h.p FROM $.t JOIN $.hosts h ON t.ip << h.net AND t.mac = h.mac WHERE id < 20
SELECT id, lower(stay), upper(stay) - lower(stay), stay @> at, stay && '[2026-11-01,2026-11-02)', span @> 4, span * '[2,11)', isempty(days), rank() OVER (ORDER BY span), rank() OVER (ORDER BY amounts) FROM $.t
SELECT span, count(*), count(DISTINCT amounts) FROM $.t GROUP BY span
SELECT a.id, b.id FROM $.t a JOIN $.t b ON a.amounts = b.amounts AND a.days -|- b.days WHERE a.id < 15

-- Types of which Freshet has only the text
SELECT id, pt::text, pt IS NULL, both_ IS NULL, both_ IS NOT NULL, coalesce(kv, kv), pairs[1], cardinality(pairs), concat(words, both_), grid::text, mac::text LIKE '%03' FROM $.t
SELECT mac, count(pt), count(DISTINCT kv), count(DISTINCT both_::text) FROM $.t GROUP BY mac
SELECT id, (SELECT count(*) FROM $.hosts h WHERE h.mac = t.mac AND t.pt IS NOT NULL), lag(pt) OVER (ORDER BY id) FROM $.t
SELECT id, pt <-> point(id, 1), pt[0], pt::box, pt::point, polygon '((0,0),(1,0),(1,2))' @> pt FROM $.t WHERE pt ~= '(1,2)' OR pt <@ circle(point(0, 3), id)
SELECT id, jsonb_path_exists(doc, (chr(36) || '.name ' || chr(63) || ' (@ like_regex "^[[:upper:]]")')::jsonpath) FROM $.t
SELECT id, ARRAY[frame, NULL, frame]::text, ARRAY[frame, frame]::varchar(14), concat(ARRAY[frame, frame], id), quote_nullable(ARRAY[frame, frame]) FROM $.frames
SELECT array_agg(frame ORDER BY id)::text, (array_agg(frame) FILTER (WHERE id < 0))::text, format('%L', (array_agg(frame))[9:]) FROM $.frames
0A000 SELECT id FROM $.t WHERE pt << '(1,2)'
0A000 SELECT id FROM $.t WHERE mac = '08-00-2B-01-02-03'
0A000 SELECT id FROM $.t WHERE both_ = both_
0A000 SELECT both_ FROM $.t GROUP BY both_
0A000 SELECT DISTINCT words FROM $.t
0A000 SELECT id FROM $.t ORDER BY mac LIMIT 1
0A000 SELECT max(mac) FROM $.t
0A000 SELECT length(words) FROM $.t
0A000 SELECT kv || 'c=>1' FROM $.t
0A000 SELECT to_json(both_) FROM $.t
0A000 SELECT grid[1] FROM $.t
0A000 SELECT coalesce(mac, '08-00-2B-01-02-03') FROM $.t
0A000 SELECT name::macaddr FROM $.t

-- Time zones. The rows lie around two changes of New York's clocks.
SELECT id FROM $.t WHERE at < '2026-11-01' OR at::date = '2027-03-14' OR at > date '2027-03-15'
SELECT id, at, at::date, at::time, at::timestamp, at::text, at::date::timestamptz, at::timestamp::timestamptz, at::timestamp::text::timestamptz, stay::text, ARRAY[at]::date[], at AT LOCAL FROM $.t
SELECT id, at + interval '1 day', at - interval '1 mon 2 h', at + interval '24 h', at + id * interval '1 day', age(at, timestamptz '2026-01-31'), date_add(at, '2 days') FROM $.t
SELECT id, extract(hour FROM at), extract(dow FROM at), extract(timezone FROM at), extract(timezone_minute FROM at), extract(epoch FROM at), date_part('day', at), date_bin('1 day', at, '2026-01-01') FROM $.t
SELECT date_trunc('day', at), date_trunc('week', at), date_trunc('hour', min(at)), count(*) FROM $.t GROUP BY 1, 2
SELECT id, to_char(at, 'YYYY-MM-DD HH24:MI TZ OF TZH:TZM'), to_timestamp(to_char(at, 'YYYY-MM-DD HH24'), 'YYYY-MM-DD HH24'), make_timestamptz(2027, 3, 14, id % 24, 30, 0), to_timestamp(id) FROM $.t
SELECT id, to_json(at), jsonb_build_object('s', stay, 'a', ARRAY[at]), concat(at, '!'), format('%s', at), 'at ' || at, row_to_json(s) FROM (SELECT id, at, stay FROM $.t) s
SELECT json_agg(at ORDER BY id), array_to_string(array_agg(at ORDER BY id), ';') FROM $.t
SELECT day, count(id) FROM generate_series(timestamptz '2026-10-30', '2026-11-03', '1 day') day LEFT JOIN $.t ON at >= day AND at < day + '1 day' GROUP BY day
SELECT id, count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING) FROM $.t
SELECT count(*) FROM $.t WHERE at > now() - interval '100 years' AND at::date < current_date + 36500
