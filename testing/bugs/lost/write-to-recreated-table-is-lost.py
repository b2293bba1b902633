"""An acknowledged INSERT is lost when it comes through a gateway that has not heard that its table was dropped and made again.

Promise: a source change is saved once its commit is acknowledged (P1), also while a source is cut off with a gateway (P16).
Steps: cut source a off together with gateway 2. Through gateway 1, DROP TABLE a.t and CREATE TABLE a.t; both are acknowledged.
Only then, INSERT a row into a.t through gateway 2. Heal.
Expected: the row is in a.t, or one of the three statements was not acknowledged.
Got: all three are acknowledged, the INSERT with a position, and a.t is empty through both gateways.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
one, two = cluster.connect(1), cluster.connect(2)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
two.execute("INSERT INTO a.t VALUES (1, 'in the old table')")

cluster.freshet("fault", "isolate", "gateway-2", *[node["name"] for node in cluster.nodes(source="a")])
one.execute("SET statement_timeout = '45s'")
began = time.monotonic()
dropped = attempt(one, "DROP TABLE a.t")
created = attempt(one, "CREATE TABLE a.t (id int PRIMARY KEY, note text)")
print(f"DROP gave {dropped} and CREATE gave {created}, in {time.monotonic() - began:.0f} s")
two.execute("SET statement_timeout = '20s'")
inserted = attempt(two, "INSERT INTO a.t VALUES (2, 'sent after the new table was made')")
commit = attempt(two, "SHOW freshet.last_commit")
cluster.freshet("fault", "heal")

until(
    lambda: all(node["ready"] for node in cluster.nodes()) and isinstance(attempt(one, "SELECT * FROM a.t"), list), 30
)
time.sleep(3)
rows = [attempt(cluster.connect(gateway), "SELECT id FROM a.t WHERE id = 2") for gateway in (1, 2)]
acknowledged = dropped == created == inserted == []
verdict(
    not acknowledged or rows == [[(2,)]] * 2,
    f"DROP {dropped}, CREATE {created}, INSERT {inserted} as {commit}; the gateways then find {rows}",
)
