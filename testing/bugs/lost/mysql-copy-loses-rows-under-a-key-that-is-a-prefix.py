"""The copy of a MySQL table whose primary key is a prefix of a TEXT column silently loses rows, under utf8mb4_0900_ai_ci.

Promise: a source's table has MySQL's rows, and "values, and the equality and order of text, are MySQL's own ... What can't be so is left out
    or refused" (P296).
Steps: 40,000 addresses, some spelt Straße and some Strasse, under PRIMARY KEY (street(8), id). The source is made, with no write and
    no fault. The control has the same rows in a VARCHAR, under PRIMARY KEY (street, id).
Expected: every row, as in the control, or the table is left out.
Got: thousands of rows are missing, for good, and the source says "streaming".
Cause (seen, by sending MySQL the chunks' queries with and without the index): Chunks.compared bounds a chunk by whole values, under FORCE
    INDEX (PRIMARY). MySQL cuts the bound to the prefix for its range, and a prefix sorts otherwise than its whole where a letter expands or is
    ignored. So `street > X` skips rows that `street <= X` lacked too.
"""

import random

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

ROWS, KEYS = 40_000, {"whole": ("varchar(200)", "street"), "prefix": ("text", "street(8)")}
mysql, draw = Mysql(), random.Random(1)
streets = [f"{draw.choice(['Straße', 'Strasse'])} {draw.randrange(100, 1000)}" for _ in range(ROWS)]
for name, (kind, key) in KEYS.items():
    mysql.rows(
        f"CREATE TABLE {name} (street {kind} COLLATE utf8mb4_0900_ai_ci, id int, floor int, PRIMARY KEY ({key}, id))",
        f"INSERT INTO {name} (street, id) VALUES "
        + ", ".join(f"('{street}', {n})" for n, street in enumerate(streets)),
    )
    halves = [
        f"SELECT count(*), max(floor) FROM {name} FORCE INDEX (PRIMARY) WHERE street {side} 'Straße 500'"
        for side in ("<=", ">")
    ]
    print(name, "in MySQL, on the two sides of a bound:", [mysql.rows(half)[0][0] for half in halves])
    assert mysql.rows(f"SELECT count(*) FROM {name}") == [(str(ROWS),)]
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{mysql.url}')")
assert until(lambda: attempt(db, "SELECT count(*) FROM m.whole") == [(ROWS,)], 90), "the control lacks rows"
got, source = attempt(db, "SELECT count(*) FROM m.prefix"), attempt(db, "SELECT state, left_out FROM freshet.sources")
assert isinstance(got, list) or "prefix" in str(source), got
verdict(got == [(ROWS,)] or isinstance(got, str), f"MySQL has {ROWS} rows, and Freshet {got}; the source is {source}")
