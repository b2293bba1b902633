"""An acknowledged UPDATE is lost when its gateway was paused for under a second while the column was dropped and added again.

Promise: a source change is saved once its commit is acknowledged (P1), and DDL that was answered takes effect (P50).
Dropping and adding is the only way to change a column's type.
Steps: pause gateway 2. Through gateway 1, ALTER TABLE a.t DROP COLUMN x, ADD COLUMN x bigint. Once that is answered, send
UPDATE a.t SET x = 7 to gateway 2, and let it go on. There are 20 rounds, as the UPDATE races with the news of the change.
Expected: x is 7 whenever the UPDATE was acknowledged.
Got: the UPDATE is acknowledged with a position, its value goes into the dropped column, and x stays null.
"""

import threading
import time

from harness import Cluster, attempt, verdict

ROUNDS = 20
cluster = Cluster("--sources", "a", "--workers", "2")
gateway = cluster.nodes(name="gateway-2")[0]
one, two = cluster.connect(1), cluster.connect(2)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, x int)")
one.execute("INSERT INTO a.t VALUES (1, 0)")

lost = []
for turn in range(ROUNDS):
    two.execute("UPDATE a.t SET x = %s WHERE id = 1", (100 + turn,))
    cluster.pause(gateway)
    altered = attempt(one, "ALTER TABLE a.t DROP COLUMN x, ADD COLUMN x bigint")
    threading.Timer(0.1, cluster.resume, [gateway]).start()
    updated = attempt(two, "UPDATE a.t SET x = %s WHERE id = 1", (7,))
    time.sleep(1)
    value = attempt(one, "SELECT x FROM a.t")
    if altered == updated == [] and value != [(7,)]:
        lost.append((attempt(two, "SHOW freshet.last_commit")[0][0], value))
verdict(not lost, f"{len(lost)} of {ROUNDS} acknowledged updates to 7 are not in the table: {lost[:3]}")
