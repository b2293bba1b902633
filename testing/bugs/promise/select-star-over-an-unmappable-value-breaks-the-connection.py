"""SELECT * or COPY of a followed table that has a value which Freshet can't hold sends a malformed message, and the client loses its connection.

Promise: P72 and P57 (an error with a SQLSTATE, and the session goes on). `SELECT v FROM s.t` rightly gives 0A000.
Steps, with no fault: an int[] column holds '{{1,2},{3,4}}'. Run SELECT * on the table.
Expected: 0A000. Got: libpq's 'lost synchronization with server: got message type "D", length 0'. COPY s.t TO STDOUT and a cursor do the same.
Cause: QueryRunner.project passes rows on unchecked if the projection is the identity. RowEncoder.dataRows then throws in the middle of a DataRow, whose start stays in the output.
Control: CONTROL=1 stores '{2}'.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
value = "{2}" if os.environ.get("CONTROL") else "{{1,2},{3,4}}"
pg.connect().execute(
    f"CREATE TABLE t (id int PRIMARY KEY, v int[]); INSERT INTO t VALUES (1, '{value}'); CREATE PUBLICATION p FOR ALL TABLES"
)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
got = attempt(db, "SELECT * FROM s.t")
verdict(not db.closed, f"SELECT * gave {got}")
