"""P35 and P92: when a subscription's lines come, and whether ties are broken alike after takeovers and rebuilds."""

import itertools
import threading
import time

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "3")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int, v numeric)")
db.execute("CREATE MATERIALIZED VIEW one AS SELECT k FROM a.t WHERE id = 0")
db.execute("INSERT INTO a.t VALUES (0, 0, 0), (-1, 0, 0)")
broken, closed, changed = [], [], {}


def subscribe():
    session = cluster.connect(2)
    session.execute("SET freshet.progress_interval = 3000")
    with session.cursor().copy("COPY (SUBSCRIBE one) TO STDOUT") as lines:
        for _, diff, k in lines.rows():
            if diff == "0":
                closed.append(time.monotonic())
            elif diff == "1":
                changed[int(k)] = time.monotonic()
                if int(k) == 20:
                    return


threading.Thread(target=subscribe, daemon=True).start()
assert until(lambda: 0 in changed, 30)
for _ in range(130):
    db.execute("UPDATE a.t SET k = k + 1 WHERE id = -1")
    time.sleep(0.1)
gaps = [round(later - earlier, 2) for earlier, later in itertools.pairwise(closed)][-3:]
delays = []
for k in range(1, 21):
    db.execute(f"UPDATE a.t SET k = {k} WHERE id = 0")
    acknowledged = time.monotonic()
    assert until(lambda k=k: k in changed, 10)
    delays.append(changed[k] - acknowledged)
if len(gaps) < 3 or not all(2.5 < gap < 3.5 for gap in gaps) or max(delays) > 1:
    broken.append("P35")

TIES = [
    "SELECT id, row_number() OVER (PARTITION BY k ORDER BY v) FROM a.t",
    "SELECT DISTINCT ON (k) k, id FROM a.t ORDER BY k, v",
    "SELECT id FROM a.t ORDER BY v LIMIT 50",
    "SELECT id FROM a.t LIMIT 50",
    "SELECT k, string_agg(id::text, ','), array_agg(id) FROM a.t GROUP BY k",
    "SELECT v, min(v), max(v), mode() WITHIN GROUP (ORDER BY k) FROM a.t GROUP BY v",
    "SELECT DISTINCT v FROM a.t",
    "SELECT id, lag(id) OVER (PARTITION BY k ORDER BY v), first_value(id) OVER (PARTITION BY k) FROM a.t",
    "SELECT k, sum(1e9::float8 / id), avg((1.0 / id)::real), stddev(1e9::float8 / id) FROM a.t WHERE id > 0 GROUP BY k",
    "SELECT k, sum(v), avg(v), sum(DISTINCT v) AS d, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM a.t GROUP BY k",
    "SELECT id, sum(1e9::float8 / id) OVER (PARTITION BY k ORDER BY id ROWS 5 PRECEDING) FROM a.t WHERE id > 0",
    "SELECT jsonb_object_agg(k, id), any_value(id) FROM a.t",
    "SELECT v FROM a.t WHERE k < 3 INTERSECT ALL SELECT v FROM a.t WHERE k > 3",
    "SELECT v FROM a.t l JOIN (SELECT DISTINCT v FROM a.t WHERE k = 1) r USING (v) GROUP BY v",
    "SELECT DISTINCT CASE id % 2 WHEN 0 THEN interval '1 day' ELSE interval '24 hours' END::interval FROM a.t",
    "WITH RECURSIVE r (n) AS (SELECT v FROM a.t UNION SELECT n + 1 FROM r WHERE n < 5) SELECT n FROM r",
]


def contents(prefix):
    db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")
    return [sorted(db.execute(f"SELECT to_json(r)::text FROM {prefix}{n} r")) for n in range(len(TIES))]


for n, query in enumerate(TIES):
    db.execute(f"CREATE MATERIALIZED VIEW early{n} AS {query}")
contents("early")
for round_ in range(40):
    db.execute(
        f"INSERT INTO a.t SELECT g * 40 + {39 - round_}, g % 7, round((g % 3)::numeric, {round_ % 4})"
        " FROM generate_series(1, 50) g"
    )
    db.execute(f"DELETE FROM a.t WHERE id % 53 = {round_}")
    time.sleep(0.05)
first = contents("early")
for n, query in enumerate(TIES):
    db.execute(f"CREATE MATERIALIZED VIEW late{n} AS {query}")
later = [contents("late")]
for worker in cluster.nodes(role="worker"):
    cluster.kill(worker)
    cluster.freshet("start", worker["name"])
    db.execute("INSERT INTO a.t VALUES (-2, 0, 0)")
    db.execute("DELETE FROM a.t WHERE id = -2")
    later.append(contents("early"))
broken += sorted({f"P92: {TIES[n]}" for each in later for n in range(len(TIES)) if each[n] != first[n]})
verdict(not broken, f"{broken or 'no tie changed'}; quiet lines {gaps} s apart, changes within {max(delays):.2f} s")
