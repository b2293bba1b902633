"""TRUNCATE with a no-break space before the table's name is missed, and Freshet keeps the rows for good.

Promise: "Values ... are MySQL's own, also after any DDL" (P296), and after TRUNCATE the views "get the difference" (N41).
Steps: a client whose character set is latin1 sends TRUNCATE TABLE, the byte A0, and the name, as from a script that was pasted from a web
  page. MySQL takes that byte for a space. In the control it is a plain one.
Expected: no rows.
Got: the old rows, while the source says "streaming".
Cause (read): Tokens parts the converted text, where all beyond ASCII is a letter. MySQL's lexer goes by the client's own character set.
  The catalog is the same after TRUNCATE, so comparing it doesn't help.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql


class Latin1(str):
    def encode(self):
        return super().encode("latin1")


server = Mysql()
server.rows("CREATE TABLE t (id int PRIMARY KEY)")
db = Cluster("--sources", "").connect(options="-c statement_timeout=20s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")


def is_emptied(space):
    server.rows("INSERT INTO t VALUES (1)")
    assert until(lambda: attempt(db, "TABLE m.t") == [(1,)], 60), "the row did not come"
    assert server.rows("SET NAMES latin1", Latin1(f"TRUNCATE TABLE{space}t"), "TABLE t") == []
    return until(lambda: attempt(db, "TABLE m.t") == [], 15)


assert is_emptied(" "), "the control kept its row"
verdict(is_emptied("\N{NO-BREAK SPACE}"), f"MySQL has no row, and Freshet has {attempt(db, 'TABLE m.t')}")
