"""A comment line of just two dashes hides the next line of a MySQL statement, so Freshet misses the DDL and is wrong from then on.

Promise: "Values ... are MySQL's own, also after any DDL" (P296). After "any other ALTER TABLE, TRUNCATE or RENAME" the table is copied afresh.
Steps: send each ALTER TABLE over several lines, under a heading as dumps and migration tools write it: "--", "-- text", "--".
  One empties a partition. The other drops an index and gives an enum a new first label. The control's heading lacks the bare lines.
Expected: MySQL's rows.
Got: the partition's rows stay for good, and a truck that is inserted as 'idle' is shown as 'moving'. The source says "streaming".
Cause (read): in Statement.TOKEN, "--\\s" takes the line's end as its space, and "[^\\n]*+" then takes all of the next line. With "ALTER TABLE t"
  gone, the rest reads as "TRUNCATE PARTITION old", which names no table, or as "DROP INDEX ...", which is harmless.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

HEADINGS = {"control": "-- The monthly job\n", "bare": "--\n-- The monthly job\n--\n"}

server = Mysql()
for name in HEADINGS:
    server.rows(
        f"""CREATE TABLE trips_{name} (id int PRIMARY KEY, v varchar(9))
            PARTITION BY RANGE (id) (PARTITION old VALUES LESS THAN (100), PARTITION new VALUES LESS THAN MAXVALUE)""",
        f"INSERT INTO trips_{name} VALUES (1, 'old'), (200, 'new')",
        f"CREATE TABLE trucks_{name} (id int PRIMARY KEY, v enum('idle', 'moving'), KEY by_state (v))",
        f"INSERT INTO trucks_{name} VALUES (1, 'moving')",
    )
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")


def differences(name):
    pairs = [
        (attempt(db, f"SELECT id::text, v::text FROM m.{table} ORDER BY 1"), server.rows(f"TABLE {table} ORDER BY id"))
        for table in (f"trips_{name}", f"trucks_{name}")
    ]
    return [f"{got} for MySQL's {right}" for got, right in pairs if got != right]


for name, heading in HEADINGS.items():
    assert until(lambda name=name: not differences(name), 60), "the first copy differs"
    server.rows(
        f"{heading}ALTER TABLE trips_{name}\n  TRUNCATE PARTITION old",
        f"{heading}ALTER TABLE trucks_{name}\n  DROP INDEX by_state,\n  MODIFY v enum('ordered', 'idle', 'moving')",
        f"INSERT INTO trucks_{name} VALUES (2, 'idle')",
    )
    until(lambda name=name: not differences(name), 20)
assert not differences("control"), f"the control: {differences('control')}"
verdict(not differences("bare"), differences("bare") or "the rows are MySQL's")
