"""A table whose key has a SET with an empty member is never copied, and so no table of its source can ever be read.

Promise: "Any database of MySQL 8.4 or 9 can be followed" (N29), and an enum's error value "fails only what reads that column of that row" (N39).
Steps: the key is (SET('', 'a'), id), with 30,000 rows over the set's four values. Then it has the key (ENUM('a', ''), id), with
  the error value in a third of its rows. In the control the key is (SET('b', 'a'), id).
Expected: every row.
Got: "the server finds 8884 rows for 16384 keys of its index", for good. The first snapshot never ends, so reads of other tables wait too.
Cause (read): KeyWalk looks rows up by the text that HANDLER shows (Column.literalOfShown), and two values have the same text.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

ROWS = 30_000
server = Mysql()
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=5s", prepare_threshold=None)


def is_copied(kind, values):
    db.execute("DROP SOURCE IF EXISTS m")
    rows = ", ".join(f"({row % values}, {row})" for row in range(ROWS))
    server.rows(
        "SET sql_mode = ''",
        "DROP TABLE IF EXISTS t",
        f"CREATE TABLE t (k {kind}, id int, PRIMARY KEY (k, id))",
        f"INSERT INTO t VALUES {rows}",
    )
    cluster.connect().execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
    return until(lambda: attempt(db, "SELECT count(*) FROM m.t") == [(ROWS,)], 25)


assert is_copied("SET('b', 'a')", 4), "the control was not copied"
stuck = [kind for kind, values in (("SET('', 'a')", 4), ("ENUM('a', '')", 3)) if not is_copied(kind, values)]
verdict(not stuck, f"never copied: {stuck}, {attempt(db, 'SELECT state, left_out FROM freshet.sources')}")
