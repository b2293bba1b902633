"""A gateway that restarts serves from an older catalog than it had acknowledged, so a dropped user logs in and reads again.

Promise: REVOKE and DROP ROLE survive any fault (P76). A gateway that is cut off "goes by the last grants that it heard of".
Steps: DROP USER ana through gateway 2, and see that it refuses her. Kill it at once, and start it again while the controller
is paused. Log in as ana, and read a table.
Expected: the login or the read is refused, or waits.
Got: both succeed for as long as the controller is away.
"""

import time

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
gateway, controllers = cluster.nodes(name="gateway-2")[0], cluster.nodes(role="controller")
admin = cluster.connect(2)
admin.execute("CREATE TABLE a.pay (id int PRIMARY KEY, amount int)")
admin.execute("INSERT INTO a.pay VALUES (1, 90000)")
admin.execute("CREATE USER ana PASSWORD 'secret'; GRANT ALL ON a.pay TO ana")
time.sleep(2)


def as_ana(sql):
    try:
        return attempt(cluster.connect(2, "ana", "secret", connect_timeout=10, options="-c statement_timeout=10s"), sql)
    except psycopg.Error as error:
        return f"no login: {str(error).strip().splitlines()[0][-60:]}"


admin.execute("DROP USER ana")
before = as_ana("SELECT * FROM a.pay")
cluster.kill(gateway)
for node in controllers:
    cluster.pause(node)
time.sleep(1)
cluster.freshet("start", "gateway-2", check=False)
time.sleep(3)
after = as_ana("UPDATE a.pay SET amount = 1 RETURNING *")
verdict(
    isinstance(after, str), f"after DROP USER she got {before!r}; after the gateway's restart her UPDATE gave {after!r}"
)
