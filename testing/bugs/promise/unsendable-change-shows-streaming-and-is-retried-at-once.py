"""A source that has met a change which PostgreSQL can't send mostly says `streaming`, and starts its stream again many times a second.

Promise: docs/guides/postgres.md, such a change "stops the source until RESYNC", and `state` is `stopped` "until an operator acts", with the reason.
Steps: publish with a row filter that divides by a column, and insert a zero. Any error of decoding will do. Sample the source for 20 s.
Expected: `stopped` with the reason in nearly every sample, and a try every second or two at most.
Got: see the last line. Each try counts as streaming, which resets the pause between tries.
"""

import time
from collections import Counter
from pathlib import Path

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t WHERE (100 / id > 1)")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
db.execute("SELECT * FROM v")
up.execute("INSERT INTO t VALUES (1)")
time.sleep(2)
up.execute("INSERT INTO t VALUES (0)")
time.sleep(10)


def starts():
    return Path(f"{pg.dir}.log").read_text().count("starting logical decoding")


before, states = starts(), Counter()
for _ in range(100):
    states[attempt(db, "SELECT state FROM freshet.sources")[0][0]] += 1
    time.sleep(0.2)
tries = starts() - before
verdict(
    states["stopped"] >= 90 and tries <= 40,
    f"the states were {dict(states)}, and the stream was started {tries} times in 20 s",
)
