"""Sessions replace the parts of one report at once, while the cluster goes from 0.5.0 to this release. No bug is known.

Promise: P19, P52, P124 and P157.
Steps: five sessions on two gateways each replace one part, alone and in migrations. They do so with a new gateway under an old
  controller, an old gateway under a new controller, all nodes new, and after the raise.
Expected: the report has each part's last confirmed definition, and nothing hangs. Only while an old node runs may one get 40001.
"""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, until, verdict

PARTS = [
    "MATERIALIZED VIEW items AS SELECT {} * id AS i FROM a.unit",
    "MATERIALIZED VIEW total AS SELECT i, {} AS t FROM items",
    "VIEW north AS SELECT {} * id AS n FROM a.unit",
    "FUNCTION times(n int) RETURNS int RETURN {} * n",
    "MATERIALIZED VIEW report AS SELECT i, t, n, f, {} AS r FROM total, side",
]
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("24d312d2"))
db = cluster.connect()
db.execute("CREATE TABLE a.unit (id int PRIMARY KEY); INSERT INTO a.unit VALUES (1)")
for part in PARTS:
    if part is PARTS[-1]:
        db.execute("CREATE MATERIALIZED VIEW side AS SELECT n, times(id) AS f FROM north, a.unit")
    db.execute("CREATE " + part.format(0))
confirmed, tried, errors, wrong = [0] * len(PARTS), [0] * len(PARTS), Counter(), []


def replace(part, stage):
    dice = random.Random(f"{part} {stage}")
    for turn in range(3):
        tried[part] += 1
        sql = "CREATE OR REPLACE " + PARTS[part].format(tried[part])
        session = cluster.connect(1 + (part + turn) % 2, options="-c statement_timeout=60s")
        if error := attempt(session, dice.choice([sql, f"{sql}; CREATE SCHEMA m{part}_{tried[part]}"])):
            errors[stage, error] += 1
        else:
            confirmed[part] = tried[part]
        rows = attempt(session, "TABLE report")
        if rows[0][part] != confirmed[part]:
            wrong.append((stage, part, confirmed[part], rows))


def stay(stage):
    assert until(lambda: all(node["ready"] for node in cluster.nodes()), 90), "the cluster did not settle"
    with ThreadPoolExecutor(len(PARTS)) as pool:
        list(pool.map(replace, range(len(PARTS)), [stage] * len(PARTS)))
    print(stage, confirmed, flush=True)


def renew(**which):
    cluster.launcher = "./freshet"
    for node in cluster.nodes(**which):
        cluster.kill(node)
        time.sleep(1)
        cluster.freshet("start", node["name"])


renew(name="gateway-2")
stay("old controller")
renew(role="controller")
stay("old gateway")
renew(name="gateway-1")
stay("new")
cluster.freshet("restart")
stay("raised")
unexcused = [(stage, error) for stage, error in errors if not (stage.startswith("old") and error.startswith("40001"))]
verdict(not wrong and not unexcused, f"wrong: {wrong}; errors: {dict(errors)}")
