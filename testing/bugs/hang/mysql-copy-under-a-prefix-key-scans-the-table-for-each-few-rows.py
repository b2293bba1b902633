"""A table whose key has a prefix, and values longer than that, is scanned whole for every few hundred rows of its copy, on the primary.

Promise: a key with a prefix "makes the copy slower, since each row is sent twice" (docs/reference/mysql-sources.md), and "time and memory
  grow no faster than the job needs". Any database can be followed (N29).
Steps: 20,000 rows under PRIMARY KEY (url(20)), with URLs of 30 characters. Count the rows that InnoDB reads for the first snapshot.
  In the control they have under 20.
Expected: a few for each row.
Got: dozens for each, and that grows with the table. Meanwhile no table of the source can be read.
Cause (read): KeyWalk.lookUp joins the keys with OR. The server makes no ranges if any value is longer than the prefix, and scans the
  table in spite of FORCE INDEX. A query for one key is a plain look-up.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

ROWS = 20_000
server = Mysql()
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s", prepare_threshold=None)


def rows_read():
    return int(server.rows("SHOW GLOBAL STATUS LIKE 'Innodb_rows_read'")[0][1])


def reads_for_each_row(url):
    db.execute("DROP SOURCE IF EXISTS m")
    rows = ", ".join(f"('{url.format(row)}', {row})" for row in range(ROWS))
    server.rows(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (url varchar(255), id int, PRIMARY KEY (url(20)))",
        f"INSERT INTO t VALUES {rows}",
        "ANALYZE TABLE t",
    )
    before = rows_read()
    db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
    copied = until(lambda: isinstance(attempt(db, "SELECT count(*) FROM m.t"), list), 400)
    return (rows_read() - before) // ROWS, copied and attempt(db, "SELECT count(*) FROM m.t")


control = reads_for_each_row("https://{}.org")
assert control[0] < 10 and control[1] == [(ROWS,)], f"the control: {control}"
reads, count = reads_for_each_row("https://{}.example.com/page")
verdict(
    reads < 10 and count == [(ROWS,)],
    f"{reads} reads for each row, against {control[0]} in the control, and a count of {count}",
)
