"""A view over two sources that follow one database shows half of a transaction.

Promise: every frontier is a real moment of the sources (promise 3).
Steps: two publications of one database are two sources. Every transaction adds 1 to a row in each. A view shows both sums.
Expected: the sums are always equal, as they are at every instant in PostgreSQL. Or the second source, or the view, is refused.
Got: now and then they differ. The two first readings of one log are taken at different instants, and a commit between them that has not yet ended spoils neither.
"""

import threading
import time

from harness import Cluster, Postgres, attempt, verdict

# The delay keeps a commit in the log, and not yet ended, for as long as a slow disk or a synchronous standby would.
pg = Postgres(settings=("commit_delay=5000", "commit_siblings=0"))
up = pg.connect()
db = Cluster("--sources", "", "--workers", "2").connect()
db.execute("SET statement_timeout = '60s'")
for name in ("debits", "credits"):
    up.execute(
        f"CREATE TABLE {name} (id int PRIMARY KEY, amount int); INSERT INTO {name} VALUES (1, 0), (2, 0); CREATE PUBLICATION {name} FOR TABLE {name}"
    )
for statement in (
    f"CREATE SOURCE a FROM POSTGRES (primary '{pg.url}', publication 'debits')",
    f"CREATE SOURCE b FROM POSTGRES (primary '{pg.url}', publication 'credits')",
    "CREATE MATERIALIZED VIEW books AS SELECT (SELECT sum(amount) FROM a.debits) AS debit, (SELECT sum(amount) FROM b.credits) AS credit",
):
    outcome = attempt(db, statement)
    if str(outcome).startswith(("55000", "0A000")) and "SOURCE a" not in statement:
        verdict(True, f"refused: {outcome}")
    assert outcome == [], outcome


def write(row):
    writer = pg.connect()
    while (
        attempt(
            writer,
            f"UPDATE debits SET amount = amount + 1 WHERE id = {row}; UPDATE credits SET amount = amount + 1 WHERE id = {row}",
        )
        == []
    ):
        time.sleep(0.002)


seen = {db.execute("SELECT * FROM books").fetchone()}
for row in (1, 2):
    threading.Thread(target=write, args=(row,), daemon=True).start()
deadline = time.monotonic() + 90
while time.monotonic() < deadline and sum(debit != credit for debit, credit in seen) < 3:
    seen.add(db.execute("SELECT * FROM books").fetchone())
    time.sleep(0.005)
assert len(seen) > 3, "the view did not move"
split = sorted(pair for pair in seen if pair[0] != pair[1])
verdict(not split, f"{len(split)} of {len(seen)} versions of the view hold half a transaction: {split[:3]}")
