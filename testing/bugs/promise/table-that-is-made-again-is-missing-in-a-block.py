"""While a transaction drops a table and makes it again, writers in open blocks are told that it doesn't exist.

Promise (docs/guides/transactions.md): DDL commits or rolls back with its transaction, so the name stands for a table at every moment.
Steps: one client runs DROP TABLE a.t; CREATE TABLE a.t as one transaction, 100 times. Another inserts rows through the other gateway,
  each in a block.
Expected: each block commits, as in PostgreSQL, or gets 40001.
Got: some get 42P01, which no client tries again. Nothing is lost.
"""

import itertools
import threading
import time

from harness import Cluster, attempt, verdict

CREATE = "CREATE TABLE a.t (id int PRIMARY KEY)"
cluster = Cluster("--sources", "a", "--workers", "2")
admin, writer = cluster.connect(1), cluster.connect(2)
admin.execute(CREATE)
writer.execute("SELECT * FROM a.t")
migrations = []
remaking = threading.Thread(
    target=lambda: migrations.extend(attempt(admin, f"DROP TABLE a.t; {CREATE}") for _ in range(100))
)
remaking.start()
ids, outcomes = itertools.count(), []
while remaking.is_alive():
    writer.execute("BEGIN")
    inserted = attempt(writer, f"INSERT INTO a.t VALUES ({next(ids)})")
    time.sleep(0.02)
    committed = attempt(writer, "COMMIT")
    outcomes.append(inserted or committed)
assert [] in migrations, f"no migration succeeded: {migrations[0]}"
errors = [outcome for outcome in outcomes if outcome != [] and not outcome.startswith("40001")]
verdict(not errors, f"{len(errors)} of {len(outcomes)} blocks failed: {errors[:1]}")
