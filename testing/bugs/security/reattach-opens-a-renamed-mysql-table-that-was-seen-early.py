"""After a swap of tables, REATTACH gives a default privilege to the old table, from which it had been revoked.

Promise: "A grant never passes to a new object of the same name" (P76). A renamed table "gets no default privilege that an earlier one had lost".
Steps: an analyst has a default privilege, but nothing on `salaries`. A script makes a new table and at once swaps it in with RENAME TABLE.
  The operator runs REATTACH, as the manual says to. The control waits between the script's two statements.
Expected: the analyst can't read `salaries_old`.
Got: its rows.
Cause (read): at CREATE TABLE the Decoder describes a catalog that already has the renaming, so `salaries_old` seems new, and gets the
  default. At RENAME it gets another identity, with the first as its namesake, whose grant REATTACH hands on.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

server = Mysql()
server.rows(
    "CREATE TABLE control (id int PRIMARY KEY, pay int)",
    "CREATE TABLE salaries LIKE control",
    "INSERT INTO control VALUES (1, 90000)",
    "INSERT INTO salaries TABLE control",
)
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
db.execute("TABLE m.salaries")
db.execute("CREATE USER analyst PASSWORD 'secret'")
db.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA m GRANT SELECT ON TABLES TO analyst")
db.execute("REVOKE ALL ON m.control, m.salaries FROM analyst")
analyst = cluster.connect(user="analyst", password="secret", prepare_threshold=None)


def appears(table):
    assert until(lambda: isinstance(attempt(db, f"TABLE m.{table}"), list), 60), f"{table} did not appear"


def read_after_swap(table, waits):
    create, swap = (
        f"CREATE TABLE {table}_new LIKE {table}",
        f"RENAME TABLE {table} TO {table}_old, {table}_new TO {table}",
    )
    if waits:
        server.rows(create)
        appears(f"{table}_new")
        server.rows(swap)
    else:
        # A capture node that is a moment behind.
        nodes = cluster.nodes(role="capture")
        assert nodes, "no capture node"
        for node in nodes:
            cluster.pause(node)
        server.rows(create, swap)
        for node in nodes:
            cluster.resume(node)
    appears(f"{table}_old")
    db.execute("ALTER SOURCE m REATTACH")
    return attempt(analyst, f"SELECT pay FROM m.{table}_old")


control = read_after_swap("control", True)
assert control[:5] == "42501", f"the control: {control}"
got = read_after_swap("salaries", False)
verdict(got[:5] == "42501", f"the analyst gets {got}")
