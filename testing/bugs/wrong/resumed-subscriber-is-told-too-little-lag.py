"""While the view stores are away, a subscriber who resumes is told how long it has waited, and not how far behind its view is.

Promise: under faults a view reports its true lag (P47), and a notice each second "gives the lag and the reason".
Steps: read a view through gateway 1. Pause the view store's voters, and commit another row. 12 s later, subscribe on gateway 2
with AFTER that frontier, as docs/guides/subscriptions.md advises after 1.5 s of silence. Look at the first notice that has a lag.
Expected: 12 s or more, as gateway 1 tells its own subscriber, or a notice with no figure.
Got: about 2,000 ms.
"""

import re
import threading
import time

import psycopg
from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
one.execute("INSERT INTO a.t VALUES (1)")
one.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
one.execute("SELECT * FROM v")
frontier = one.execute("SHOW freshet.frontier").fetchone()[0]


def subscribe(gateway):
    session, notices = cluster.connect(gateway), []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def follow():
        try:
            with session.cursor().copy(f"COPY (SUBSCRIBE v AFTER '{frontier}') TO STDOUT") as lines:
                for _ in lines:
                    pass
        except psycopg.Error:
            pass

    threading.Thread(target=follow, daemon=True).start()
    return notices


earlier = subscribe(1)
time.sleep(1)
for node in cluster.nodes(role="store"):
    cluster.pause(node)
one.execute("INSERT INTO a.t VALUES (2)")
time.sleep(12)
resumed = subscribe(2)
until(lambda: resumed, 10)
figure = re.search(r"(\d+) ms", resumed[0])
verdict(not figure or int(figure[1]) >= 11_000, f"gateway 2 says {resumed[0]!r}, while gateway 1 says {earlier[-1]!r}")
