"""One SELECT stops a gateway's thread, with every session or subscription on it, and no timeout or hang-up ends it.

Promise (docs/guides/transactions.md; promise 5): statement_timeout is as in PostgreSQL, and views stay fresh for everyone else.

Steps: a role with SELECT on one view sets statement_timeout = 1s. On the first gateway it runs strpos on two long parameters. On the
second it filters its view by the same function. Then it hangs up. PostgreSQL answers both in milliseconds.
Expected: other clients' SELECT 1, and their reads of another view, go on.
Got: on the first gateway the sessions that share its thread get no answer. On the second no view can be read. That lasts for minutes
here, and for days with longer strings. replace, translate and btrim do the same.
"""

import select
import time

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t; CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM a.t"
)
db.execute("CREATE USER reader PASSWORD 'a long secret'; GRANT SELECT ON v TO reader")
gateways = cluster.nodes(role="gateway")


def send(connection, sql, parameters=()):
    connection.pgconn.send_query_params(sql.encode(), parameters)
    while connection.pgconn.flush():
        time.sleep(0.01)


stuck = []
for gateway, costly, plain in (
    (1, "SELECT strpos($1, $2)", "SELECT 1"),
    (2, "SELECT * FROM v WHERE strpos($1, CASE WHEN id > 0 THEN $2 END) > 0", "SELECT * FROM other"),
):
    others = [cluster.connect(gateway) for _ in range(16)]
    others[0].execute("SELECT * FROM v, other")
    reader = cluster.connect(gateway, user="reader", password="a long secret")
    reader.execute("SET statement_timeout = '1s'")
    send(reader, costly, [b"a" * 2_000_000, b"a" * 200_000 + b"b"])
    time.sleep(3)
    reader.close()
    for connection in others:
        send(connection, plain)
    time.sleep(15)
    if silent := len(others) - len(select.select(others, [], [], 0)[0]):
        stuck.append(f"{silent} of {len(others)} other sessions got no answer to [{plain}] in 15 s")
for node in gateways:
    cluster.kill(node)
verdict(not stuck, "; ".join(stuck) or "all other sessions were answered")
