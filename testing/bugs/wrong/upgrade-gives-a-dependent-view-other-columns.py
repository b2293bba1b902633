"""After an upgrade from 0.1.0, or a restore of its backup, a view over a view that was once replaced keeps its meaning.

Promise: P62 and P94 (a folder or backup of 0.1.0 opens with all its rows and views), P10. docs/guides/changing-views.md: "A dependent view
keeps its own columns, even if it was written with *, and finds those that it uses by name."
Steps: on 0.1.0, make views, and dependents that use * or a list of aliases. CREATE OR REPLACE the inputs with a column added or moved.
The dependents stay right. Take a backup. Then upgrade the folder, and also restore the backup with --new-history. No fault.
(consensus.checkpoint_bytes is small only so that the controller has checkpointed, as that of any long-lived cluster has. The backup
needs no setting.)
Expected: the same rows as before.
Got: `amount` holds the taxes and `tax` the amounts, a sum is of another column (6 for 60), a count is 3 for 2, all at fresh frontiers and with
nothing in waiting_for. A plain SELECT * over an input that gained a column in the middle fails with 55000.
Control: CONTROL=1 makes the replacements keep their columns, and passes.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.1.0. Without it, one is made.
"""

import os
import time

from harness import SCRATCH, Cluster, attempt, release, verdict

old = release("1a5ff21")
cluster = Cluster(
    "--sources", "a", "--workers", "2", "--set", "consensus.checkpoint_bytes=4096", launcher=old, memory_mb=4000
)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, region text, amount int, tax int)")
db.execute("INSERT INTO a.t VALUES (1, 'n', 10, 1), (2, 's', 20, 2), (3, 's', 30, 3)")
cases = {
    "moved": ("id, amount, tax", "id, tax, amount", "SELECT * FROM {}"),
    "summed": ("id, amount", "id, tax, amount", "SELECT sum(y) FROM {} q(x, y)"),
    "appended": ("region", "region, id", "SELECT count(*) FROM (SELECT DISTINCT * FROM {}) q"),
    "inserted": ("id, amount", "id, tax, amount", "SELECT * FROM {}"),
}
for name, (first, second, dependent) in cases.items():
    db.execute(f"CREATE MATERIALIZED VIEW {name}_in AS SELECT {first} FROM a.t")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {dependent.format(name + '_in')}")
    columns = first if os.environ.get("CONTROL") else second
    db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW {name}_in AS SELECT {columns} FROM a.t WHERE id > 0")


def answers():
    db = cluster.connect()
    db.execute("SET statement_timeout = '60s'")
    return {name: attempt(db, f"SELECT * FROM {name} ORDER BY 1") for name in cases}


def differences():
    return {name: (before[name], rows) for name, rows in answers().items() if rows != before[name]}


before = answers()
assert not any(isinstance(rows, str) for rows in before.values()), before
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
for n in range(300):  # More log, so that the controller checkpoints.
    db.execute(f"CREATE TABLE a.filler{n} (id int PRIMARY KEY, {', '.join(f'column_{i} text' for i in range(30))})")
time.sleep(5)
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
upgraded = differences()
cluster.down()
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
restored = differences()
verdict(not upgraded and not restored, f"(before, after) the upgrade: {upgraded}; the restore: {restored}")
