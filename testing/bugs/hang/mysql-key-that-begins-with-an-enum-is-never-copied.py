"""Each chunk of a MySQL table whose primary key begins with an ENUM scans the whole table. So a big one is never copied.

Promise: "Each chunk of a copy is one SELECT, sized to take half a second, and ended after 5 s." A table needs only "InnoDB and a primary key".
Steps: copy 400,000 rows of 500 bytes with the key (kind, id), and count the rows that MySQL reads for that. In the control, kind is a tinyint.
  The same is tried with a key that is a column's prefix.
Expected: each row is read two or three times, as in the control, or the table is left out.
Got: each row was read 20 times, where the script stops counting. Where one scan takes over 5 s, no chunk ever ends: with 12 million
  narrow rows on a busy machine the snapshot stayed at 0% for the two minutes that it was watched, while MySQL read 430 million rows.
  No table of a source can be read until its first snapshot ends.
Cause (seen with EXPLAIN for ENUM and SET): MySQL uses no range of an index for < or > on an ENUM or a SET, which Chunks.compared writes. And a prefix gives
  no order, so Chunks.boundOf sorts the rest of the table. A smaller chunk, which is what a timeout leads to, costs just as much.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

ROWS = 400_000
TABLES = {
    "control": "kind tinyint, id int, pad text, PRIMARY KEY (kind, id)",
    "enum": "kind enum('truck', 'van', 'ship', 'plane'), id int, pad text, PRIMARY KEY (kind, id)",
    "prefix": "kind tinyint, id varchar(300), pad text, PRIMARY KEY (id(191))",
}

server = Mysql()
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)


def rows_read():
    return int(server.rows("SHOW GLOBAL STATUS LIKE 'Innodb_rows_read'")[0][1])


reads = {}
for name, columns in TABLES.items():
    server.rows(
        f"SET sql_log_bin = 0, cte_max_recursion_depth = {ROWS}",
        "DROP TABLE IF EXISTS t",
        f"CREATE TABLE t ({columns})",
        f"""INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS - 1})
            SELECT 1 + i DIV {ROWS // 4}, 1000000 + i, repeat('x', 500) FROM n""",
    )
    before = rows_read()
    db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
    ended = until(
        lambda before=before: (
            attempt(db, "SELECT state FROM freshet.sources") == [("streaming",)] or rows_read() - before > 20 * ROWS
        ),
        300,
    )
    reads[name] = round((rows_read() - before) / ROWS, 1)
    assert ended, f"{name} did not end"
    db.execute("DROP SOURCE m")
assert reads["control"] < 6, f"the control: {reads}"
verdict(max(reads.values()) < 10, f"MySQL read each row this often, until the end or 20: {reads}")
