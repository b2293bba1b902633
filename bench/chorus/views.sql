-- depth 1
CREATE MATERIALIZED VIEW ratings_001 AS
SELECT r.listener_id AS listener_id, count(*) AS m1, count(DISTINCT r.stars) AS m2
FROM playback.ratings r
GROUP BY r.listener_id;

-- depth 1
CREATE MATERIALIZED VIEW listeners_002 AS
SELECT l.plan AS plan, count(*) AS m1, min(l.age) AS m2
FROM members.listeners l
WHERE l.age < 30
GROUP BY l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_003 AS
SELECT CAST(extract(HOUR FROM p.started_at) AS integer) AS play_hour, p.country AS country, count(*) AS m1, count(*) FILTER (WHERE p.device <> 'phone') AS m2
FROM playback.plays p
WHERE p.seconds BETWEEN 60 AND 180
GROUP BY CAST(extract(HOUR FROM p.started_at) AS integer), p.country;

-- depth 1
CREATE MATERIALIZED VIEW plays_004 AS
SELECT p.country AS country, count(*) AS m1, min(p.seconds) AS m2
FROM playback.plays p
GROUP BY p.country;

-- depth 1
CREATE MATERIALIZED VIEW plays_005 AS
SELECT p.device AS device, l.age / 10 AS age_band, count(*) AS m1, count(*) FILTER (WHERE p.seconds BETWEEN 60 AND 180) AS m2
FROM playback.plays p JOIN members.listeners l ON l.id = p.listener_id
WHERE p.state <> 'skipped'
GROUP BY p.device, l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW listeners_006 AS
SELECT l.plan AS plan, l.country AS country, count(*) AS m1, sum(l.age) AS m2
FROM members.listeners l
GROUP BY l.plan, l.country;

-- depth 1
CREATE MATERIALIZED VIEW listeners_007 AS
SELECT l.country AS country, l.plan AS plan, count(*) AS m1, sum(l.age) AS m2
FROM members.listeners l
WHERE l.plan = 'family'
GROUP BY l.country, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_008 AS
SELECT t.year / 10 AS decade, l.age / 10 AS age_band, count(*) AS m1, count(DISTINCT CAST(extract(HOUR FROM p.started_at) AS integer)) AS m2
FROM playback.plays p JOIN library.tracks t ON t.id = p.track_id JOIN members.listeners l ON l.id = p.listener_id
WHERE p.state = 'skipped'
GROUP BY t.year / 10, l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW payments_009 AS
SELECT l.country AS country, l.age / 10 AS age_band, count(*) AS m1, count(DISTINCT y.method) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
GROUP BY l.country, l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW payments_010 AS
SELECT l.plan AS plan, l.country AS country, y.method AS method, count(*) AS m1, sum(l.age) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
GROUP BY l.plan, l.country, y.method;

-- depth 1
CREATE MATERIALIZED VIEW tracks_011 AS
SELECT a.label AS label, count(*) AS m1, sum(t.year) AS m2
FROM library.tracks t JOIN library.artists a ON a.id = t.artist_id
WHERE a.name LIKE '%7'
GROUP BY a.label;

-- depth 1
CREATE MATERIALIZED VIEW plays_012 AS
SELECT p.country AS country, l.plan AS plan, count(*) AS m1, sum(CASE WHEN l.age < 30 THEN l.age ELSE 0 END) AS m2
FROM playback.plays p JOIN members.listeners l ON l.id = p.listener_id
WHERE p.device IN ('car', 'speaker')
GROUP BY p.country, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_013 AS
SELECT p.device AS device, CAST(extract(HOUR FROM p.started_at) AS integer) AS play_hour, count(*) AS m1, max(p.seconds) AS m2
FROM playback.plays p
WHERE p.state = 'playing'
GROUP BY p.device, CAST(extract(HOUR FROM p.started_at) AS integer);

-- depth 1
CREATE MATERIALIZED VIEW listeners_014 AS
SELECT l.country AS country, count(*) AS m1, min(l.age) AS m2
FROM members.listeners l
WHERE l.plan = 'family' AND l.age < 30
GROUP BY l.country;

-- depth 1
CREATE MATERIALIZED VIEW tracks_015 AS
SELECT t.year / 10 AS decade, a.label AS label, count(*) AS m1, min(t.year) AS m2
FROM library.tracks t JOIN library.artists a ON a.id = t.artist_id
WHERE t.explicit
GROUP BY t.year / 10, a.label;

-- depth 1
CREATE MATERIALIZED VIEW ratings_016 AS
SELECT r.track_id AS track_id, count(*) AS m1, count(DISTINCT r.stars) AS m2
FROM playback.ratings r
GROUP BY r.track_id;

-- depth 1
CREATE MATERIALIZED VIEW listeners_017 AS
SELECT l.age / 10 AS age_band, count(*) AS m1, max(l.age) AS m2
FROM members.listeners l
GROUP BY l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW plays_018 AS
SELECT p.country AS country, t.year / 10 AS decade, count(*) AS m1, count(*) FILTER (WHERE t.year >= 2015) AS m2
FROM playback.plays p JOIN library.tracks t ON t.id = p.track_id
WHERE p.state <> 'skipped'
GROUP BY p.country, t.year / 10;

-- depth 1
CREATE MATERIALIZED VIEW plays_019 AS
SELECT p.country AS country, l.plan AS plan, count(*) AS m1, count(DISTINCT CAST(extract(HOUR FROM p.started_at) AS integer)) AS m2
FROM playback.plays p JOIN members.listeners l ON l.id = p.listener_id
GROUP BY p.country, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW payments_020 AS
SELECT l.plan AS plan, l.country AS country, count(*) AS m1, max(l.age) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
WHERE y.cents > 1200
GROUP BY l.plan, l.country;

-- depth 1
CREATE MATERIALIZED VIEW payments_021 AS
SELECT l.country AS country, count(*) AS m1, min(l.age) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
WHERE y.state = 'settled' AND y.state <> 'refused'
GROUP BY l.country;

-- depth 1
CREATE MATERIALIZED VIEW tracks_022 AS
SELECT t.genre AS genre, a.label AS label, t.seconds / 60 AS length_band, count(*) AS m1, count(*) FILTER (WHERE t.year >= 2015) AS m2
FROM library.tracks t JOIN library.artists a ON a.id = t.artist_id
WHERE t.genre IN ('jazz', 'folk')
GROUP BY t.genre, a.label, t.seconds / 60;

-- depth 1
CREATE MATERIALIZED VIEW listeners_023 AS
SELECT l.age / 10 AS age_band, count(*) AS m1, count(DISTINCT l.age / 10) AS m2
FROM members.listeners l
GROUP BY l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW plays_024 AS
SELECT t.seconds / 60 AS length_band, l.plan AS plan, count(*) AS m1, sum(t.seconds) AS m2
FROM playback.plays p JOIN library.tracks t ON t.id = p.track_id JOIN members.listeners l ON l.id = p.listener_id
GROUP BY t.seconds / 60, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_025 AS
SELECT p.country AS country, l.plan AS plan, count(*) AS m1, max(l.age) AS m2
FROM playback.plays p JOIN members.listeners l ON l.id = p.listener_id
WHERE p.device IN ('car', 'speaker')
GROUP BY p.country, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_026 AS
SELECT p.track_id AS track_id, count(*) AS m1, sum(CASE WHEN p.state = 'playing' THEN p.seconds ELSE 0 END) AS m2
FROM playback.plays p
GROUP BY p.track_id;

-- depth 1
CREATE MATERIALIZED VIEW tracks_027 AS
SELECT a.label AS label, t.year / 10 AS decade, t.genre AS genre, count(*) AS m1, count(*) FILTER (WHERE t.seconds > 240) AS m2
FROM library.tracks t JOIN library.artists a ON a.id = t.artist_id
GROUP BY a.label, t.year / 10, t.genre;

-- depth 1
CREATE MATERIALIZED VIEW listeners_028 AS
SELECT l.country AS country, l.age / 10 AS age_band, count(*) AS m1, count(DISTINCT l.age / 10) AS m2
FROM members.listeners l
WHERE l.plan = 'family'
GROUP BY l.country, l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW ratings_029 AS
SELECT r.stars AS stars, count(*) AS m1, count(DISTINCT r.stars) AS m2
FROM playback.ratings r
WHERE r.stars <> 3
GROUP BY r.stars;

-- depth 1
CREATE MATERIALIZED VIEW payments_030 AS
SELECT y.method AS method, count(*) AS m1, sum(y.cents) / count(*) AS m2
FROM members.payments y
GROUP BY y.method;

-- depth 1
CREATE MATERIALIZED VIEW listeners_031 AS
SELECT l.country AS country, l.plan AS plan, count(*) AS m1, count(*) FILTER (WHERE l.plan = 'family') AS m2
FROM members.listeners l
WHERE l.age < 30
GROUP BY l.country, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW payments_032 AS
SELECT l.age / 10 AS age_band, y.method AS method, count(*) AS m1, max(y.cents) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
WHERE y.method <> 'card'
GROUP BY l.age / 10, y.method;

-- depth 1
CREATE MATERIALIZED VIEW listeners_033 AS
SELECT l.age / 10 AS age_band, l.plan AS plan, count(*) AS m1, sum(l.age) AS m2
FROM members.listeners l
WHERE l.age < 30
GROUP BY l.age / 10, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_034 AS
SELECT p.device AS device, count(*) AS m1, count(*) FILTER (WHERE p.state <> 'skipped') AS m2
FROM playback.plays p
GROUP BY p.device;

-- depth 1
CREATE MATERIALIZED VIEW ratings_035 AS
SELECT t.seconds / 60 AS length_band, l.plan AS plan, count(*) AS m1, sum(t.seconds) AS m2
FROM playback.ratings r JOIN library.tracks t ON t.id = r.track_id JOIN members.listeners l ON l.id = r.listener_id
GROUP BY t.seconds / 60, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW plays_036 AS
SELECT p.track_id AS track_id, count(*) AS m1, min(p.seconds) AS m2
FROM playback.plays p
WHERE p.state = 'playing'
GROUP BY p.track_id;

-- depth 1
CREATE MATERIALIZED VIEW plays_037 AS
SELECT t.year / 10 AS decade, l.age / 10 AS age_band, count(*) AS m1, sum(l.age) AS m2
FROM playback.plays p JOIN library.tracks t ON t.id = p.track_id JOIN members.listeners l ON l.id = p.listener_id
WHERE p.seconds BETWEEN 60 AND 180
GROUP BY t.year / 10, l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW plays_038 AS
SELECT p.country AS country, count(*) AS m1, sum(p.seconds) AS m2
FROM playback.plays p JOIN members.listeners l ON l.id = p.listener_id
WHERE p.state = 'playing' AND l.plan = 'family'
GROUP BY p.country;

-- depth 1
CREATE MATERIALIZED VIEW ratings_039 AS
SELECT r.listener_id AS listener_id, count(*) AS m1, sum(r.stars) AS m2
FROM playback.ratings r
GROUP BY r.listener_id;

-- depth 1
CREATE MATERIALIZED VIEW listeners_040 AS
SELECT l.age / 10 AS age_band, l.country AS country, count(*) AS m1, count(*) FILTER (WHERE l.age < 30) AS m2
FROM members.listeners l
WHERE l.plan <> 'free'
GROUP BY l.age / 10, l.country;

-- depth 1
CREATE MATERIALIZED VIEW ratings_041 AS
SELECT r.track_id AS track_id, count(*) AS m1, sum(CASE WHEN r.stars <> 3 THEN r.stars ELSE 0 END) AS m2
FROM playback.ratings r
GROUP BY r.track_id;

-- depth 1
CREATE MATERIALIZED VIEW plays_042 AS
SELECT t.year / 10 AS decade, count(*) AS m1, min(t.year) AS m2
FROM playback.plays p JOIN library.tracks t ON t.id = p.track_id
GROUP BY t.year / 10;

-- depth 1
CREATE MATERIALIZED VIEW listeners_043 AS
SELECT l.country AS country, l.plan AS plan, count(*) AS m1, count(*) FILTER (WHERE l.plan <> 'free') AS m2
FROM members.listeners l
WHERE l.age < 30 AND l.plan = 'family'
GROUP BY l.country, l.plan;

-- depth 1
CREATE MATERIALIZED VIEW listeners_044 AS
SELECT l.country AS country, count(*) AS m1, count(DISTINCT l.plan) AS m2
FROM members.listeners l
WHERE l.age < 30 AND l.plan = 'family'
GROUP BY l.country;

-- depth 1
CREATE MATERIALIZED VIEW plays_045 AS
SELECT p.device AS device, t.year / 10 AS decade, count(*) AS m1, sum(p.seconds) / count(*) AS m2
FROM playback.plays p JOIN library.tracks t ON t.id = p.track_id
WHERE t.genre IN ('jazz', 'folk')
GROUP BY p.device, t.year / 10;

-- depth 1
CREATE MATERIALIZED VIEW plays_046 AS
SELECT p.track_id AS track_id, count(*) AS m1, max(p.seconds) AS m2
FROM playback.plays p
WHERE p.device <> 'phone' AND p.seconds BETWEEN 60 AND 180
GROUP BY p.track_id;

-- depth 1
CREATE MATERIALIZED VIEW tracks_047 AS
SELECT a.label AS label, count(*) AS m1, sum(t.year) AS m2
FROM library.tracks t JOIN library.artists a ON a.id = t.artist_id
GROUP BY a.label;

-- depth 1
CREATE MATERIALIZED VIEW payments_048 AS
SELECT l.age / 10 AS age_band, l.country AS country, y.method AS method, count(*) AS m1, sum(l.age) / count(*) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
WHERE y.state <> 'refused'
GROUP BY l.age / 10, l.country, y.method;

-- depth 1
CREATE MATERIALIZED VIEW ratings_049 AS
SELECT l.age / 10 AS age_band, count(*) AS m1, count(*) FILTER (WHERE l.plan = 'family') AS m2
FROM playback.ratings r JOIN library.tracks t ON t.id = r.track_id JOIN members.listeners l ON l.id = r.listener_id
WHERE NOT t.explicit
GROUP BY l.age / 10;

-- depth 1
CREATE MATERIALIZED VIEW ratings_050 AS
SELECT t.genre AS genre, t.seconds / 60 AS length_band, count(*) AS m1, sum(t.seconds) / count(*) AS m2
FROM playback.ratings r JOIN library.tracks t ON t.id = r.track_id
WHERE NOT t.explicit
GROUP BY t.genre, t.seconds / 60;

-- depth 1
CREATE MATERIALIZED VIEW listeners_051 AS
SELECT l.plan AS plan, l.age / 10 AS age_band, l.country AS country, count(*) AS m1, sum(l.age) / count(*) AS m2
FROM members.listeners l
WHERE l.plan = 'family'
GROUP BY l.plan, l.age / 10, l.country;

-- depth 1
CREATE MATERIALIZED VIEW ratings_052 AS
SELECT t.artist_id AS artist_id, l.country AS country, count(*) AS m1, sum(t.seconds) AS m2
FROM playback.ratings r JOIN library.tracks t ON t.id = r.track_id JOIN members.listeners l ON l.id = r.listener_id
WHERE NOT t.explicit
GROUP BY t.artist_id, l.country;

-- depth 1
CREATE MATERIALIZED VIEW payments_053 AS
SELECT l.age / 10 AS age_band, l.country AS country, count(*) AS m1, sum(l.age) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
WHERE l.plan <> 'free'
GROUP BY l.age / 10, l.country;

-- depth 1
CREATE MATERIALIZED VIEW listeners_054 AS
SELECT l.age / 10 AS age_band, l.plan AS plan, l.country AS country, count(*) AS m1, sum(l.age) AS m2
FROM members.listeners l
WHERE l.plan <> 'free'
GROUP BY l.age / 10, l.plan, l.country;

-- depth 1
CREATE MATERIALIZED VIEW ratings_055 AS
SELECT r.listener_id AS listener_id, count(*) AS m1, count(*) FILTER (WHERE r.stars >= 4) AS m2
FROM playback.ratings r
WHERE r.stars < 3
GROUP BY r.listener_id;

-- depth 1
CREATE MATERIALIZED VIEW payments_056 AS
SELECT l.plan AS plan, y.method AS method, l.country AS country, count(*) AS m1, max(l.age) AS m2
FROM members.payments y JOIN members.listeners l ON l.id = y.listener_id
WHERE l.age < 30
GROUP BY l.plan, y.method, l.country;

-- depth 1
CREATE MATERIALIZED VIEW payments_057 AS
SELECT y.method AS method, count(*) AS m1, sum(CASE WHEN y.method <> 'card' THEN y.cents ELSE 0 END) AS m2
FROM members.payments y
WHERE y.cents > 1200
GROUP BY y.method;

-- depth 1
CREATE MATERIALIZED VIEW tracks_058 AS
SELECT a.label AS label, t.genre AS genre, count(*) AS m1, count(DISTINCT a.label) AS m2
FROM library.tracks t JOIN library.artists a ON a.id = t.artist_id
WHERE t.year >= 2015
GROUP BY a.label, t.genre;

-- depth 1
CREATE MATERIALIZED VIEW ratings_059 AS
SELECT t.seconds / 60 AS length_band, count(*) AS m1, count(DISTINCT t.year / 10) AS m2
FROM playback.ratings r JOIN library.tracks t ON t.id = r.track_id
GROUP BY t.seconds / 60;

-- depth 1
CREATE MATERIALIZED VIEW plays_060 AS
SELECT p.device AS device, CAST(extract(HOUR FROM p.started_at) AS integer) AS play_hour, l.age / 10 AS age_band, count(*) AS m1, max(l.age) AS m2
FROM playback.plays p JOIN members.listeners l ON l.id = p.listener_id
GROUP BY p.device, CAST(extract(HOUR FROM p.started_at) AS integer), l.age / 10;

-- depth 2
CREATE MATERIALIZED VIEW share_061 AS
SELECT v.length_band, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM plays_024 v JOIN (SELECT length_band, CAST(sum(m1) AS bigint) AS total FROM plays_024 GROUP BY length_band) t ON t.length_band = v.length_band;

-- depth 2
CREATE MATERIALIZED VIEW versus_062 AS
SELECT v.country, v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM listeners_007 v JOIN listeners_002 w ON w.plan = v.plan;

-- depth 2
CREATE MATERIALIZED VIEW among_063 AS
SELECT country, plan, m1, m2 FROM listeners_043 v
WHERE EXISTS (SELECT 1 FROM payments_053 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 2
CREATE MATERIALIZED VIEW combined_064 AS
SELECT age_band, CAST(sum(m1) AS bigint) AS m1, CAST(sum(m2) AS bigint) AS m2 FROM (
  SELECT age_band, m1, m2 FROM listeners_054
  UNION ALL SELECT age_band, m1, m2 FROM plays_060) both_sides
GROUP BY age_band;

-- depth 2
CREATE MATERIALIZED VIEW rollup_065 AS
SELECT decade, min(m1) AS m1, min(m2) AS m2
FROM plays_008 GROUP BY decade;

-- depth 2
CREATE MATERIALIZED VIEW by_age_band_066 AS
SELECT l.age / 10 AS age_band, min(v.m1) AS m1, count(*) FILTER (WHERE v.m2 > 5) AS m2
FROM ratings_055 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.age / 10;

-- depth 2
CREATE MATERIALIZED VIEW top_067 AS
SELECT country, plan, m1, m2 FROM (
  SELECT country, plan, m1, m2, row_number() OVER (PARTITION BY plan ORDER BY m2 DESC, country) AS place
  FROM listeners_031) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_068 AS
SELECT country, least(m1 / 5, 30) AS band, count(*) AS m1, min(m2) AS m2
FROM ratings_052 GROUP BY country, least(m1 / 5, 30);

-- depth 2
CREATE MATERIALIZED VIEW share_069 AS
SELECT v.country, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM plays_019 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM plays_019 GROUP BY country) t ON t.country = v.country;

-- depth 2
CREATE MATERIALIZED VIEW versus_070 AS
SELECT v.country, v.plan, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM listeners_043 v JOIN listeners_031 w ON w.country = v.country AND w.plan = v.plan;

-- depth 2
CREATE MATERIALIZED VIEW among_071 AS
SELECT play_hour, country, m1, m2 FROM plays_003 v
WHERE EXISTS (SELECT 1 FROM payments_053 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 2
CREATE MATERIALIZED VIEW combined_072 AS
SELECT age_band, count(*) FILTER (WHERE m1 > 5) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT age_band, m1, m2 FROM ratings_049
  UNION ALL SELECT age_band, m1, m2 FROM listeners_017) both_sides
GROUP BY age_band;

-- depth 2
CREATE MATERIALIZED VIEW rollup_073 AS
SELECT plan, CAST(sum(m1) AS bigint) AS m1, max(m2) AS m2
FROM listeners_007 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_genre_074 AS
SELECT t.genre AS genre, CAST(sum(v.m1) AS bigint) AS m1, min(v.m2) AS m2
FROM plays_026 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.genre;

-- depth 2
CREATE MATERIALIZED VIEW top_075 AS
SELECT listener_id, m1, m2 FROM (
  SELECT listener_id, m1, m2, row_number() OVER (ORDER BY m2 DESC, m1, listener_id) AS place
  FROM ratings_055) ranked
WHERE place <= 100;

-- depth 2
CREATE MATERIALIZED VIEW spread_076 AS
SELECT decade, length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM tracks_015 GROUP BY decade, length(CAST(m1 + m2 AS text));

-- depth 3
CREATE MATERIALIZED VIEW share_077 AS
SELECT v.length_band, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM share_061 v JOIN (SELECT length_band, CAST(sum(m2) AS bigint) AS total FROM share_061 GROUP BY length_band) t ON t.length_band = v.length_band;

-- depth 3
CREATE MATERIALIZED VIEW versus_078 AS
SELECT v.country, v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM versus_070 v LEFT JOIN share_069 w ON w.country = v.country AND w.plan = v.plan;

-- depth 2
CREATE MATERIALIZED VIEW among_079 AS
SELECT plan, country, method, m1, m2 FROM payments_010 v
WHERE EXISTS (SELECT 1 FROM listeners_006 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 2
CREATE MATERIALIZED VIEW combined_080 AS
SELECT plan, count(*) FILTER (WHERE m1 > 5) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT plan, m1, m2 FROM plays_019
  UNION ALL SELECT plan, m1, m2 FROM plays_024) both_sides
GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW rollup_081 AS
SELECT country, count(*) FILTER (WHERE m1 > 5) AS m1, max(m2) AS m2
FROM payments_020 GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW by_length_band_082 AS
SELECT t.seconds / 60 AS length_band, CAST(sum(v.m1) AS bigint) AS m1, count(*) FILTER (WHERE v.m2 > 5) AS m2
FROM plays_036 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.seconds / 60;

-- depth 2
CREATE MATERIALIZED VIEW top_083 AS
SELECT country, plan, m1, m2 FROM (
  SELECT country, plan, m1, m2, row_number() OVER (PARTITION BY plan ORDER BY m2 DESC, m1, country) AS place
  FROM plays_019) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_084 AS
SELECT least(m2 / 50, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM ratings_055 GROUP BY least(m2 / 50, 30);

-- depth 4
CREATE MATERIALIZED VIEW share_085 AS
SELECT v.length_band, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM share_077 v JOIN (SELECT plan, CAST(sum(m2) AS bigint) AS total FROM share_077 GROUP BY plan) t ON t.plan = v.plan;

-- depth 2
CREATE MATERIALIZED VIEW versus_086 AS
SELECT v.age_band, v.plan, v.country, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM listeners_054 v LEFT JOIN listeners_007 w ON w.country = v.country AND w.plan = v.plan;

-- depth 4
CREATE MATERIALIZED VIEW among_087 AS
SELECT genre, length_band, m1, m2 FROM ratings_050 v
WHERE EXISTS (SELECT 1 FROM share_077 w WHERE w.length_band = v.length_band AND w.m1 > 0);

-- depth 3
CREATE MATERIALIZED VIEW combined_088 AS
SELECT country, CAST(sum(m1) AS bigint) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, m1, m2 FROM payments_009
  UNION ALL SELECT country, m1, m2 FROM top_083) both_sides
GROUP BY country;

-- depth 5
CREATE MATERIALIZED VIEW rollup_089 AS
SELECT length_band, CAST(sum(m1) AS bigint) AS m1, max(m2) AS m2
FROM share_085 GROUP BY length_band;

-- depth 2
CREATE MATERIALIZED VIEW by_length_band_090 AS
SELECT t.seconds / 60 AS length_band, max(v.m1) AS m1, max(v.m2) AS m2
FROM ratings_041 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.seconds / 60;

-- depth 2
CREATE MATERIALIZED VIEW top_091 AS
SELECT age_band, country, method, m1, m2 FROM (
  SELECT age_band, country, method, m1, m2, row_number() OVER (PARTITION BY age_band, method ORDER BY m2 DESC, country) AS place
  FROM payments_048) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_092 AS
SELECT least(m2 / 50, 30) AS band, count(*) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2
FROM ratings_055 GROUP BY least(m2 / 50, 30);

-- depth 4
CREATE MATERIALIZED VIEW share_093 AS
SELECT v.country, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM versus_078 v JOIN (SELECT country, CAST(sum(m1) AS bigint) AS total FROM versus_078 GROUP BY country) t ON t.country = v.country;

-- depth 3
CREATE MATERIALIZED VIEW versus_094 AS
SELECT v.country, v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM listeners_007 v LEFT JOIN top_067 w ON w.country = v.country AND w.plan = v.plan;

-- depth 3
CREATE MATERIALIZED VIEW among_095 AS
SELECT age_band, plan, country, m1, m2 FROM versus_086 v
WHERE EXISTS (SELECT 1 FROM payments_010 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 3
CREATE MATERIALIZED VIEW combined_096 AS
SELECT country, max(m1) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, m1, m2 FROM versus_070
  UNION ALL SELECT country, m1, m2 FROM listeners_044) both_sides
GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW rollup_097 AS
SELECT country, CAST(sum(m1) AS bigint) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM payments_020 GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW by_age_band_098 AS
SELECT l.age / 10 AS age_band, CAST(sum(v.m1) AS bigint) AS m1, count(*) FILTER (WHERE v.m2 > 5) AS m2
FROM ratings_055 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.age / 10;

-- depth 2
CREATE MATERIALIZED VIEW top_099 AS
SELECT artist_id, country, m1, m2 FROM (
  SELECT artist_id, country, m1, m2, row_number() OVER (PARTITION BY country ORDER BY m1 + m2 DESC, artist_id) AS place
  FROM ratings_052) ranked
WHERE place <= 100;

-- depth 3
CREATE MATERIALIZED VIEW spread_100 AS
SELECT length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, min(m2) AS m2
FROM top_075 GROUP BY length(CAST(m1 + m2 AS text));

-- depth 5
CREATE MATERIALIZED VIEW share_101 AS
SELECT v.genre, v.length_band, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM among_087 v JOIN (SELECT length_band, CAST(sum(m2) AS bigint) AS total FROM among_087 GROUP BY length_band) t ON t.length_band = v.length_band;

-- depth 4
CREATE MATERIALIZED VIEW versus_102 AS
SELECT v.age_band, v.plan, v.country, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM among_095 v JOIN listeners_007 w ON w.country = v.country AND w.plan = v.plan;

-- depth 5
CREATE MATERIALIZED VIEW among_103 AS
SELECT length_band, plan, m1, m2 FROM share_085 v
WHERE EXISTS (SELECT 1 FROM top_083 w WHERE w.plan = v.plan AND w.m1 > 0);

-- depth 5
CREATE MATERIALIZED VIEW combined_104 AS
SELECT length_band, count(*) FILTER (WHERE m1 > 5) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT length_band, m1, m2 FROM among_087
  UNION ALL SELECT length_band, m1, m2 FROM plays_024) both_sides
GROUP BY length_band;

-- depth 5
CREATE MATERIALIZED VIEW rollup_105 AS
SELECT plan, min(m1) AS m1, min(m2) AS m2
FROM share_085 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_plan_106 AS
SELECT l.plan AS plan, max(v.m1) AS m1, min(v.m2) AS m2
FROM ratings_001 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.plan;

-- depth 3
CREATE MATERIALIZED VIEW top_107 AS
SELECT decade, band, m1, m2 FROM (
  SELECT decade, band, m1, m2, row_number() OVER (PARTITION BY decade ORDER BY m2 DESC, band) AS place
  FROM spread_076) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_108 AS
SELECT length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, max(m2) AS m2
FROM ratings_055 GROUP BY length(CAST(m1 + m2 AS text));

-- depth 4
CREATE MATERIALIZED VIEW share_109 AS
SELECT v.country, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM versus_094 v JOIN (SELECT plan, CAST(sum(m1) AS bigint) AS total FROM versus_094 GROUP BY plan) t ON t.plan = v.plan;

-- depth 2
CREATE MATERIALIZED VIEW versus_110 AS
SELECT v.plan, v.method, v.country, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM payments_056 v JOIN listeners_007 w ON w.country = v.country AND w.plan = v.plan;

-- depth 5
CREATE MATERIALIZED VIEW among_111 AS
SELECT play_hour, country, m1, m2 FROM among_071 v
WHERE EXISTS (SELECT 1 FROM share_093 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 3
CREATE MATERIALIZED VIEW combined_112 AS
SELECT country, plan, CAST(sum(m1) AS bigint) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, plan, m1, m2 FROM top_083
  UNION ALL SELECT country, plan, m1, m2 FROM listeners_043) both_sides
GROUP BY country, plan;

-- depth 4
CREATE MATERIALIZED VIEW rollup_113 AS
SELECT plan, count(*) FILTER (WHERE m1 > 5) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2
FROM share_077 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_label_114 AS
SELECT v.country, a.label AS label, CAST(sum(v.m1) AS bigint) AS m1, max(v.m2) AS m2
FROM ratings_052 v JOIN library.artists a ON a.id = v.artist_id GROUP BY v.country, a.label;

-- depth 6
CREATE MATERIALIZED VIEW top_115 AS
SELECT genre, length_band, m1, m2 FROM (
  SELECT genre, length_band, m1, m2, row_number() OVER (PARTITION BY length_band ORDER BY m2 DESC, m1, genre) AS place
  FROM share_101) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_116 AS
SELECT country, least(m2 / 50, 30) AS band, count(*) AS m1, max(m2) AS m2
FROM ratings_052 GROUP BY country, least(m2 / 50, 30);

-- depth 3
CREATE MATERIALIZED VIEW share_117 AS
SELECT v.country, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM among_063 v JOIN (SELECT country, CAST(sum(m1) AS bigint) AS total FROM among_063 GROUP BY country) t ON t.country = v.country;

-- depth 5
CREATE MATERIALIZED VIEW versus_118 AS
SELECT v.country, v.plan, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM combined_112 v JOIN share_109 w ON w.country = v.country AND w.plan = v.plan;

-- depth 5
CREATE MATERIALIZED VIEW among_119 AS
SELECT age_band, plan, country, m1, m2 FROM versus_102 v
WHERE EXISTS (SELECT 1 FROM plays_025 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 4
CREATE MATERIALIZED VIEW combined_120 AS
SELECT country, max(m1) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, m1, m2 FROM rollup_097
  UNION ALL SELECT country, m1, m2 FROM among_095) both_sides
GROUP BY country;

-- depth 4
CREATE MATERIALIZED VIEW rollup_121 AS
SELECT plan, max(m1) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM share_117 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_plan_122 AS
SELECT l.plan AS plan, count(*) FILTER (WHERE v.m1 > 5) AS m1, CAST(sum(v.m2) AS bigint) AS m2
FROM ratings_055 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.plan;

-- depth 2
CREATE MATERIALIZED VIEW top_123 AS
SELECT label, m1, m2 FROM (
  SELECT label, m1, m2, row_number() OVER (ORDER BY m2 DESC, label) AS place
  FROM tracks_047) ranked
WHERE place <= 100;

-- depth 3
CREATE MATERIALIZED VIEW spread_124 AS
SELECT least(m2 / 50, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM top_075 GROUP BY least(m2 / 50, 30);

-- depth 2
CREATE MATERIALIZED VIEW share_125 AS
SELECT v.age_band, v.country, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM listeners_040 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM listeners_040 GROUP BY country) t ON t.country = v.country;

-- depth 6
CREATE MATERIALIZED VIEW versus_126 AS
SELECT v.length_band, v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM among_103 v JOIN rollup_113 w ON w.plan = v.plan;

-- depth 6
CREATE MATERIALIZED VIEW among_127 AS
SELECT age_band, plan, country, m1, m2 FROM among_119 v
WHERE EXISTS (SELECT 1 FROM among_071 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 2
CREATE MATERIALIZED VIEW combined_128 AS
SELECT plan, country, max(m1) AS m1, min(m2) AS m2 FROM (
  SELECT plan, country, m1, m2 FROM payments_010
  UNION ALL SELECT plan, country, m1, m2 FROM listeners_007) both_sides
GROUP BY plan, country;

-- depth 3
CREATE MATERIALIZED VIEW rollup_129 AS
SELECT country, count(*) FILTER (WHERE m1 > 5) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM combined_128 GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW by_decade_130 AS
SELECT t.year / 10 AS decade, min(v.m1) AS m1, min(v.m2) AS m2
FROM plays_026 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.year / 10;

-- depth 5
CREATE MATERIALIZED VIEW top_131 AS
SELECT country, plan, m1, m2 FROM (
  SELECT country, plan, m1, m2, row_number() OVER (PARTITION BY plan ORDER BY m2 DESC, country) AS place
  FROM share_093) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_132 AS
SELECT length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, min(m2) AS m2
FROM plays_026 GROUP BY length(CAST(m1 + m2 AS text));

-- depth 5
CREATE MATERIALIZED VIEW share_133 AS
SELECT v.country, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM share_093 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM share_093 GROUP BY country) t ON t.country = v.country;

-- depth 3
CREATE MATERIALIZED VIEW versus_134 AS
SELECT v.age_band, v.country, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM share_125 v JOIN listeners_040 w ON w.age_band = v.age_band AND w.country = v.country;

-- depth 6
CREATE MATERIALIZED VIEW among_135 AS
SELECT length_band, plan, m1, m2 FROM share_085 v
WHERE EXISTS (SELECT 1 FROM share_101 w WHERE w.length_band = v.length_band AND w.m1 > 0);

-- depth 4
CREATE MATERIALIZED VIEW combined_136 AS
SELECT country, max(m1) AS m1, max(m2) AS m2 FROM (
  SELECT country, m1, m2 FROM versus_094
  UNION ALL SELECT country, m1, m2 FROM spread_116) both_sides
GROUP BY country;

-- depth 3
CREATE MATERIALIZED VIEW rollup_137 AS
SELECT decade, CAST(sum(m1) AS bigint) AS m1, min(m2) AS m2
FROM spread_076 GROUP BY decade;

-- depth 2
CREATE MATERIALIZED VIEW by_artist_id_138 AS
SELECT t.artist_id AS artist_id, max(v.m1) AS m1, min(v.m2) AS m2
FROM ratings_016 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.artist_id;

-- depth 4
CREATE MATERIALIZED VIEW top_139 AS
SELECT age_band, country, m1, m2 FROM (
  SELECT age_band, country, m1, m2, row_number() OVER (PARTITION BY age_band ORDER BY m2 DESC, m1, country) AS place
  FROM versus_134) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_140 AS
SELECT genre, length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM tracks_058 GROUP BY genre, length(CAST(m1 + m2 AS text));

-- depth 3
CREATE MATERIALIZED VIEW share_141 AS
SELECT v.country, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM top_083 v JOIN (SELECT country, CAST(sum(m1) AS bigint) AS total FROM top_083 GROUP BY country) t ON t.country = v.country;

-- depth 6
CREATE MATERIALIZED VIEW versus_142 AS
SELECT v.country, v.plan, v.m1, v.m2 / (coalesce(w.m1, 0) + 1) AS m2
FROM versus_118 v JOIN versus_078 w ON w.country = v.country AND w.plan = v.plan;

-- depth 7
CREATE MATERIALIZED VIEW among_143 AS
SELECT age_band, plan, country, m1, m2 FROM among_127 v
WHERE EXISTS (SELECT 1 FROM ratings_049 w WHERE w.age_band = v.age_band AND w.m1 > 0);

-- depth 6
CREATE MATERIALIZED VIEW combined_144 AS
SELECT plan, CAST(sum(m1) AS bigint) AS m1, min(m2) AS m2 FROM (
  SELECT plan, m1, m2 FROM share_133
  UNION ALL SELECT plan, m1, m2 FROM share_085) both_sides
GROUP BY plan;

-- depth 3
CREATE MATERIALIZED VIEW rollup_145 AS
SELECT band, max(m1) AS m1, max(m2) AS m2
FROM spread_116 GROUP BY band;

-- depth 3
CREATE MATERIALIZED VIEW by_country_146 AS
SELECT l.country AS country, CAST(sum(v.m1) AS bigint) AS m1, max(v.m2) AS m2
FROM top_075 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.country;

-- depth 3
CREATE MATERIALIZED VIEW top_147 AS
SELECT genre, band, m1, m2 FROM (
  SELECT genre, band, m1, m2, row_number() OVER (PARTITION BY genre ORDER BY m1 + m2 DESC, band) AS place
  FROM spread_140) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_148 AS
SELECT least(m2 / 50, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM plays_036 GROUP BY least(m2 / 50, 30);

-- depth 7
CREATE MATERIALIZED VIEW share_149 AS
SELECT v.country, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM versus_142 v JOIN (SELECT plan, CAST(sum(m1) AS bigint) AS total FROM versus_142 GROUP BY plan) t ON t.plan = v.plan;

-- depth 6
CREATE MATERIALIZED VIEW versus_150 AS
SELECT v.country, v.plan, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM top_131 v JOIN rollup_073 w ON w.plan = v.plan;

-- depth 3
CREATE MATERIALIZED VIEW among_151 AS
SELECT country, plan, m1, m2 FROM versus_070 v
WHERE EXISTS (SELECT 1 FROM payments_056 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 8
CREATE MATERIALIZED VIEW combined_152 AS
SELECT country, min(m1) AS m1, max(m2) AS m2 FROM (
  SELECT country, m1, m2 FROM among_143
  UNION ALL SELECT country, m1, m2 FROM by_country_146) both_sides
GROUP BY country;

-- depth 6
CREATE MATERIALIZED VIEW rollup_153 AS
SELECT country, CAST(sum(m1) AS bigint) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2
FROM versus_118 GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW by_length_band_154 AS
SELECT t.seconds / 60 AS length_band, count(*) FILTER (WHERE v.m1 > 5) AS m1, CAST(sum(v.m2) AS bigint) AS m2
FROM plays_036 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.seconds / 60;

-- depth 3
CREATE MATERIALIZED VIEW top_155 AS
SELECT country, plan, m1, m2 FROM (
  SELECT country, plan, m1, m2, row_number() OVER (PARTITION BY plan ORDER BY m1 + m2 DESC, country) AS place
  FROM among_063) ranked
WHERE place <= 8;

-- depth 3
CREATE MATERIALIZED VIEW spread_156 AS
SELECT country, least(m2 / 50, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM by_label_114 GROUP BY country, least(m2 / 50, 30);

-- depth 7
CREATE MATERIALIZED VIEW share_157 AS
SELECT v.genre, v.length_band, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM top_115 v JOIN (SELECT length_band, CAST(sum(m2) AS bigint) AS total FROM top_115 GROUP BY length_band) t ON t.length_band = v.length_band;

-- depth 3
CREATE MATERIALIZED VIEW versus_158 AS
SELECT v.plan, v.method, v.country, v.m1, v.m2 / (coalesce(w.m1, 0) + 1) AS m2
FROM versus_110 v JOIN rollup_097 w ON w.country = v.country;

-- depth 7
CREATE MATERIALIZED VIEW among_159 AS
SELECT age_band, plan, country, m1, m2 FROM among_127 v
WHERE EXISTS (SELECT 1 FROM share_117 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 4
CREATE MATERIALIZED VIEW combined_160 AS
SELECT plan, CAST(sum(m1) AS bigint) AS m1, max(m2) AS m2 FROM (
  SELECT plan, m1, m2 FROM listeners_033
  UNION ALL SELECT plan, m1, m2 FROM versus_158) both_sides
GROUP BY plan;

-- depth 4
CREATE MATERIALIZED VIEW rollup_161 AS
SELECT country, CAST(sum(m1) AS bigint) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2
FROM share_141 GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW by_genre_162 AS
SELECT t.genre AS genre, max(v.m1) AS m1, CAST(sum(v.m2) AS bigint) AS m2
FROM plays_036 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.genre;

-- depth 9
CREATE MATERIALIZED VIEW top_163 AS
SELECT country, m1, m2 FROM (
  SELECT country, m1, m2, row_number() OVER (ORDER BY m2 DESC, country) AS place
  FROM combined_152) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_164 AS
SELECT genre, least(m1 / 5, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM tracks_022 GROUP BY genre, least(m1 / 5, 30);

-- depth 5
CREATE MATERIALIZED VIEW share_165 AS
SELECT v.length_band, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM share_085 v JOIN (SELECT length_band, CAST(sum(m1) AS bigint) AS total FROM share_085 GROUP BY length_band) t ON t.length_band = v.length_band;

-- depth 4
CREATE MATERIALIZED VIEW versus_166 AS
SELECT v.country, v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM top_155 v JOIN plays_004 w ON w.country = v.country;

-- depth 6
CREATE MATERIALIZED VIEW among_167 AS
SELECT age_band, country, m1, m2 FROM top_139 v
WHERE EXISTS (SELECT 1 FROM among_111 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 10
CREATE MATERIALIZED VIEW combined_168 AS
SELECT country, count(*) FILTER (WHERE m1 > 5) AS m1, min(m2) AS m2 FROM (
  SELECT country, m1, m2 FROM top_163
  UNION ALL SELECT country, m1, m2 FROM payments_056) both_sides
GROUP BY country;

-- depth 7
CREATE MATERIALIZED VIEW rollup_169 AS
SELECT plan, CAST(sum(m1) AS bigint) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM versus_150 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_country_170 AS
SELECT l.country AS country, min(v.m1) AS m1, count(*) FILTER (WHERE v.m2 > 5) AS m2
FROM ratings_055 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.country;

-- depth 5
CREATE MATERIALIZED VIEW top_171 AS
SELECT country, m1, m2 FROM (
  SELECT country, m1, m2, row_number() OVER (ORDER BY m2 DESC, country) AS place
  FROM combined_136) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_172 AS
SELECT decade, least(m1 / 5, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM tracks_027 GROUP BY decade, least(m1 / 5, 30);

-- depth 4
CREATE MATERIALIZED VIEW share_173 AS
SELECT v.country, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM combined_112 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM combined_112 GROUP BY country) t ON t.country = v.country;

-- depth 5
CREATE MATERIALIZED VIEW versus_174 AS
SELECT v.country, v.plan, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM share_109 v LEFT JOIN combined_080 w ON w.plan = v.plan;

-- depth 4
CREATE MATERIALIZED VIEW among_175 AS
SELECT band, m1, m2 FROM spread_084 v
WHERE EXISTS (SELECT 1 FROM spread_100 w WHERE w.band = v.band AND w.m1 > 0);

-- depth 3
CREATE MATERIALIZED VIEW combined_176 AS
SELECT country, CAST(sum(m1) AS bigint) AS m1, min(m2) AS m2 FROM (
  SELECT country, m1, m2 FROM among_079
  UNION ALL SELECT country, m1, m2 FROM payments_021) both_sides
GROUP BY country;

-- depth 6
CREATE MATERIALIZED VIEW rollup_177 AS
SELECT plan, min(m1) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM among_103 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_age_band_178 AS
SELECT l.age / 10 AS age_band, CAST(sum(v.m1) AS bigint) AS m1, CAST(sum(v.m2) AS bigint) AS m2
FROM ratings_039 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.age / 10;

-- depth 4
CREATE MATERIALIZED VIEW top_179 AS
SELECT country, m1, m2 FROM (
  SELECT country, m1, m2, row_number() OVER (ORDER BY m1 + m2 DESC, country) AS place
  FROM combined_096) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_180 AS
SELECT least(m1 / 5, 30) AS band, count(*) AS m1, max(m2) AS m2
FROM ratings_039 GROUP BY least(m1 / 5, 30);

-- depth 3
CREATE MATERIALIZED VIEW share_181 AS
SELECT v.country, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM share_069 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM share_069 GROUP BY country) t ON t.country = v.country;

-- depth 7
CREATE MATERIALIZED VIEW versus_182 AS
SELECT v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM combined_144 v JOIN rollup_113 w ON w.plan = v.plan;

-- depth 5
CREATE MATERIALIZED VIEW among_183 AS
SELECT age_band, plan, country, m1, m2 FROM versus_102 v
WHERE EXISTS (SELECT 1 FROM listeners_007 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 5
CREATE MATERIALIZED VIEW combined_184 AS
SELECT country, CAST(sum(m1) AS bigint) AS m1, min(m2) AS m2 FROM (
  SELECT country, m1, m2 FROM plays_038
  UNION ALL SELECT country, m1, m2 FROM share_109) both_sides
GROUP BY country;

-- depth 3
CREATE MATERIALIZED VIEW rollup_185 AS
SELECT country, max(m1) AS m1, min(m2) AS m2
FROM versus_070 GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW by_length_band_186 AS
SELECT t.seconds / 60 AS length_band, CAST(sum(v.m1) AS bigint) AS m1, max(v.m2) AS m2
FROM plays_036 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.seconds / 60;

-- depth 3
CREATE MATERIALIZED VIEW top_187 AS
SELECT country, plan, m1, m2 FROM (
  SELECT country, plan, m1, m2, row_number() OVER (PARTITION BY plan ORDER BY m1 DESC, country) AS place
  FROM versus_070) ranked
WHERE place <= 8;

-- depth 3
CREATE MATERIALIZED VIEW spread_188 AS
SELECT least(m1 / 5, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM by_artist_id_138 GROUP BY least(m1 / 5, 30);

-- depth 6
CREATE MATERIALIZED VIEW share_189 AS
SELECT v.length_band, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM among_103 v JOIN (SELECT plan, CAST(sum(m1) AS bigint) AS total FROM among_103 GROUP BY plan) t ON t.plan = v.plan;

-- depth 4
CREATE MATERIALIZED VIEW versus_190 AS
SELECT v.country, v.plan, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM top_067 v JOIN top_187 w ON w.country = v.country AND w.plan = v.plan;

-- depth 7
CREATE MATERIALIZED VIEW among_191 AS
SELECT length_band, plan, m1, m2 FROM versus_126 v
WHERE EXISTS (SELECT 1 FROM among_183 w WHERE w.plan = v.plan AND w.m1 > 0);

-- depth 4
CREATE MATERIALIZED VIEW combined_192 AS
SELECT country, count(*) FILTER (WHERE m1 > 5) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, m1, m2 FROM share_181
  UNION ALL SELECT country, m1, m2 FROM by_label_114) both_sides
GROUP BY country;

-- depth 4
CREATE MATERIALIZED VIEW rollup_193 AS
SELECT plan, country, max(m1) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM among_095 GROUP BY plan, country;

-- depth 2
CREATE MATERIALIZED VIEW by_artist_id_194 AS
SELECT t.artist_id AS artist_id, max(v.m1) AS m1, count(*) FILTER (WHERE v.m2 > 5) AS m2
FROM plays_046 v JOIN library.tracks t ON t.id = v.track_id GROUP BY t.artist_id;

-- depth 5
CREATE MATERIALIZED VIEW top_195 AS
SELECT age_band, plan, country, m1, m2 FROM (
  SELECT age_band, plan, country, m1, m2, row_number() OVER (PARTITION BY age_band, plan ORDER BY m2 DESC, m1, country) AS place
  FROM versus_102) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_196 AS
SELECT least(m2 / 50, 30) AS band, count(*) AS m1, max(m2) AS m2
FROM ratings_039 GROUP BY least(m2 / 50, 30);

-- depth 7
CREATE MATERIALIZED VIEW share_197 AS
SELECT v.country, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM versus_142 v JOIN (SELECT plan, CAST(sum(m2) AS bigint) AS total FROM versus_142 GROUP BY plan) t ON t.plan = v.plan;

-- depth 6
CREATE MATERIALIZED VIEW versus_198 AS
SELECT v.country, v.plan, v.m1, v.m2 / (coalesce(w.m1, 0) + 1) AS m2
FROM versus_094 v LEFT JOIN rollup_105 w ON w.plan = v.plan;

-- depth 8
CREATE MATERIALIZED VIEW among_199 AS
SELECT country, plan, m1, m2 FROM share_149 v
WHERE EXISTS (SELECT 1 FROM combined_112 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 10
CREATE MATERIALIZED VIEW combined_200 AS
SELECT country, count(*) FILTER (WHERE m1 > 5) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, m1, m2 FROM top_163
  UNION ALL SELECT country, m1, m2 FROM listeners_028) both_sides
GROUP BY country;

-- depth 6
CREATE MATERIALIZED VIEW rollup_201 AS
SELECT country, age_band, count(*) FILTER (WHERE m1 > 5) AS m1, min(m2) AS m2
FROM top_195 GROUP BY country, age_band;

-- depth 2
CREATE MATERIALIZED VIEW by_plan_202 AS
SELECT l.plan AS plan, count(*) FILTER (WHERE v.m1 > 5) AS m1, CAST(sum(v.m2) AS bigint) AS m2
FROM ratings_039 v JOIN members.listeners l ON l.id = v.listener_id GROUP BY l.plan;

-- depth 8
CREATE MATERIALIZED VIEW top_203 AS
SELECT genre, length_band, m1, m2 FROM (
  SELECT genre, length_band, m1, m2, row_number() OVER (PARTITION BY length_band ORDER BY m1 + m2 DESC, genre) AS place
  FROM share_157) ranked
WHERE place <= 8;

-- depth 3
CREATE MATERIALIZED VIEW spread_204 AS
SELECT length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, min(m2) AS m2
FROM by_artist_id_194 GROUP BY length(CAST(m1 + m2 AS text));

-- depth 7
CREATE MATERIALIZED VIEW share_205 AS
SELECT v.country, v.age_band, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM rollup_201 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM rollup_201 GROUP BY country) t ON t.country = v.country;

-- depth 6
CREATE MATERIALIZED VIEW versus_206 AS
SELECT v.plan, v.country, v.m1, greatest(v.m2, coalesce(w.m1, 0)) AS m2
FROM combined_128 v LEFT JOIN top_171 w ON w.country = v.country;

-- depth 4
CREATE MATERIALIZED VIEW among_207 AS
SELECT length_band, plan, m1, m2 FROM plays_024 v
WHERE EXISTS (SELECT 1 FROM among_151 w WHERE w.plan = v.plan AND w.m1 > 0);

-- depth 5
CREATE MATERIALIZED VIEW combined_208 AS
SELECT country, plan, max(m1) AS m1, CAST(sum(m2) AS bigint) AS m2 FROM (
  SELECT country, plan, m1, m2 FROM listeners_031
  UNION ALL SELECT country, plan, m1, m2 FROM rollup_193) both_sides
GROUP BY country, plan;

-- depth 7
CREATE MATERIALIZED VIEW rollup_209 AS
SELECT plan, CAST(sum(m1) AS bigint) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM versus_126 GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW by_label_210 AS
SELECT v.country, a.label AS label, min(v.m1) AS m1, min(v.m2) AS m2
FROM ratings_052 v JOIN library.artists a ON a.id = v.artist_id GROUP BY v.country, a.label;

-- depth 3
CREATE MATERIALIZED VIEW top_211 AS
SELECT band, m1, m2 FROM (
  SELECT band, m1, m2, row_number() OVER (ORDER BY m1 DESC, band) AS place
  FROM spread_108) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_212 AS
SELECT length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM plays_026 GROUP BY length(CAST(m1 + m2 AS text));

-- depth 4
CREATE MATERIALIZED VIEW share_213 AS
SELECT v.country, v.plan, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM among_151 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM among_151 GROUP BY country) t ON t.country = v.country;

-- depth 4
CREATE MATERIALIZED VIEW versus_214 AS
SELECT v.plan, v.country, v.method, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM among_079 v JOIN share_181 w ON w.country = v.country AND w.plan = v.plan;

-- depth 2
CREATE MATERIALIZED VIEW among_215 AS
SELECT country, plan, m1, m2 FROM plays_012 v
WHERE EXISTS (SELECT 1 FROM listeners_002 w WHERE w.plan = v.plan AND w.m1 > 0);

-- depth 7
CREATE MATERIALIZED VIEW combined_216 AS
SELECT country, count(*) FILTER (WHERE m1 > 5) AS m1, CAST(sum(m2) AS bigint) AS m2 FROM (
  SELECT country, m1, m2 FROM by_country_146
  UNION ALL SELECT country, m1, m2 FROM versus_198) both_sides
GROUP BY country;

-- depth 7
CREATE MATERIALIZED VIEW rollup_217 AS
SELECT length_band, CAST(sum(m1) AS bigint) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM versus_126 GROUP BY length_band;

-- depth 3
CREATE MATERIALIZED VIEW by_label_218 AS
SELECT a.label AS label, min(v.m1) AS m1, min(v.m2) AS m2
FROM by_artist_id_194 v JOIN library.artists a ON a.id = v.artist_id GROUP BY a.label;

-- depth 3
CREATE MATERIALIZED VIEW top_219 AS
SELECT band, m1, m2 FROM (
  SELECT band, m1, m2, row_number() OVER (ORDER BY m1 + m2 DESC, band) AS place
  FROM spread_132) ranked
WHERE place <= 8;

-- depth 2
CREATE MATERIALIZED VIEW spread_220 AS
SELECT country, least(m1 / 5, 30) AS band, count(*) AS m1, max(m2) AS m2
FROM ratings_052 GROUP BY country, least(m1 / 5, 30);

-- depth 7
CREATE MATERIALIZED VIEW share_221 AS
SELECT v.plan, v.country, v.m1, 100 * v.m2 / (t.total + 1) AS m2
FROM versus_206 v JOIN (SELECT country, CAST(sum(m2) AS bigint) AS total FROM versus_206 GROUP BY country) t ON t.country = v.country;

-- depth 7
CREATE MATERIALIZED VIEW versus_222 AS
SELECT v.country, v.plan, v.m1, abs(v.m2 - coalesce(w.m2, 0)) AS m2
FROM share_173 v JOIN versus_198 w ON w.country = v.country AND w.plan = v.plan;

-- depth 7
CREATE MATERIALIZED VIEW among_223 AS
SELECT plan, m1, m2 FROM rollup_105 v
WHERE EXISTS (SELECT 1 FROM combined_144 w WHERE w.plan = v.plan AND w.m1 > 0);

-- depth 3
CREATE MATERIALIZED VIEW combined_224 AS
SELECT country, max(m1) AS m1, CAST(sum(m2) AS bigint) AS m2 FROM (
  SELECT country, m1, m2 FROM payments_009
  UNION ALL SELECT country, m1, m2 FROM rollup_097) both_sides
GROUP BY country;

-- depth 2
CREATE MATERIALIZED VIEW rollup_225 AS
SELECT decade, CAST(sum(m1) AS bigint) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM plays_037 GROUP BY decade;

-- depth 3
CREATE MATERIALIZED VIEW by_label_226 AS
SELECT v.country, a.label AS label, max(v.m1) AS m1, min(v.m2) AS m2
FROM top_099 v JOIN library.artists a ON a.id = v.artist_id GROUP BY v.country, a.label;

-- depth 6
CREATE MATERIALIZED VIEW top_227 AS
SELECT age_band, plan, country, m1, m2 FROM (
  SELECT age_band, plan, country, m1, m2, row_number() OVER (PARTITION BY age_band, plan ORDER BY m2 DESC, country) AS place
  FROM among_183) ranked
WHERE place <= 8;

-- depth 4
CREATE MATERIALIZED VIEW spread_228 AS
SELECT country, length(CAST(m1 + m2 AS text)) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM by_label_226 GROUP BY country, length(CAST(m1 + m2 AS text));

-- depth 3
CREATE MATERIALIZED VIEW share_229 AS
SELECT v.decade, v.band, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM spread_076 v JOIN (SELECT band, CAST(sum(m1) AS bigint) AS total FROM spread_076 GROUP BY band) t ON t.band = v.band;

-- depth 8
CREATE MATERIALIZED VIEW versus_230 AS
SELECT v.country, v.plan, v.m1, v.m2 / (coalesce(w.m1, 0) + 1) AS m2
FROM versus_198 v JOIN versus_182 w ON w.plan = v.plan;

-- depth 8
CREATE MATERIALIZED VIEW among_231 AS
SELECT plan, m1, m2 FROM versus_182 v
WHERE EXISTS (SELECT 1 FROM among_127 w WHERE w.plan = v.plan AND w.m1 > 0);

-- depth 8
CREATE MATERIALIZED VIEW combined_232 AS
SELECT plan, min(m1) AS m1, CAST(sum(m2) AS bigint) AS m2 FROM (
  SELECT plan, m1, m2 FROM rollup_169
  UNION ALL SELECT plan, m1, m2 FROM share_117) both_sides
GROUP BY plan;

-- depth 2
CREATE MATERIALIZED VIEW rollup_233 AS
SELECT decade, max(m1) AS m1, min(m2) AS m2
FROM plays_045 GROUP BY decade;

-- depth 3
CREATE MATERIALIZED VIEW by_label_234 AS
SELECT a.label AS label, max(v.m1) AS m1, CAST(sum(v.m2) AS bigint) AS m2
FROM by_artist_id_138 v JOIN library.artists a ON a.id = v.artist_id GROUP BY a.label;

-- depth 6
CREATE MATERIALIZED VIEW top_235 AS
SELECT genre, length_band, m1, m2 FROM (
  SELECT genre, length_band, m1, m2, row_number() OVER (PARTITION BY length_band ORDER BY m1 + m2 DESC, genre) AS place
  FROM share_101) ranked
WHERE place <= 8;

-- depth 4
CREATE MATERIALIZED VIEW spread_236 AS
SELECT country, least(m1 / 5, 30) AS band, count(*) AS m1, CAST(sum(m2) AS bigint) AS m2
FROM by_label_226 GROUP BY country, least(m1 / 5, 30);

-- depth 6
CREATE MATERIALIZED VIEW share_237 AS
SELECT v.country, v.plan, v.m1, 100 * v.m1 / (t.total + 1) AS m2
FROM share_133 v JOIN (SELECT plan, CAST(sum(m1) AS bigint) AS total FROM share_133 GROUP BY plan) t ON t.plan = v.plan;

-- depth 4
CREATE MATERIALIZED VIEW versus_238 AS
SELECT v.band, v.m1, v.m2 / (coalesce(w.m1, 0) + 1) AS m2
FROM spread_188 v JOIN spread_180 w ON w.band = v.band;

-- depth 9
CREATE MATERIALIZED VIEW among_239 AS
SELECT country, m1, m2 FROM rollup_153 v
WHERE EXISTS (SELECT 1 FROM combined_152 w WHERE w.country = v.country AND w.m1 > 0);

-- depth 8
CREATE MATERIALIZED VIEW combined_240 AS
SELECT country, max(m1) AS m1, count(*) FILTER (WHERE m2 > 5) AS m2 FROM (
  SELECT country, m1, m2 FROM share_197
  UNION ALL SELECT country, m1, m2 FROM spread_220) both_sides
GROUP BY country;

