"""Once its role may not call pg_control_system(), a source's views stand still from the next broken connection on.

Promise (docs/guides/postgres.md): the function was not among what the role needs, and the manual says how a source goes on without it.
Steps: follow a primary as a role that is no superuser. Revoke EXECUTE on the function from PUBLIC, restart the server, and insert a row.
Expected: the view gets the row. Got: it waits for a primary that "doesn't answer (permission denied ...)", while the source shows `streaming`.
Control: CONTROL=1 revokes nothing.
"""

import os

from harness import Cluster, Postgres, until, verdict

pg = Postgres()
pg.connect().execute("""CREATE ROLE freshet LOGIN REPLICATION IN ROLE pg_read_all_data;
    CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(
    f"CREATE SOURCE s FROM POSTGRES (primary 'postgres://freshet@127.0.0.1:{pg.port}/postgres', publication 'p')"
)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM s.t")
assert db.execute("TABLE v").fetchall() == []
if not os.environ.get("CONTROL"):
    pg.connect().execute("REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC")
pg.stop()
pg.start()
pg.connect().execute("INSERT INTO t VALUES (1)")
fresh = until(lambda: db.execute("TABLE v").fetchall() == [(1,)], 30)
verdict(fresh, f"the view waits for {db.execute('SELECT waiting_for FROM freshet.views').fetchone()[0]}")
