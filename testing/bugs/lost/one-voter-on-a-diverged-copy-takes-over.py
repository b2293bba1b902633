"""One voter that starts on the folder of a copy of its own cluster, which has since gone its own way, overrules the other two.

Promise 1, and docs/operations/backups.md, by which a stopped cluster's folder may be copied, and any one node's folder put back.
Steps: copy a stopped cluster. The copy restarts twice, so that its terms are higher, and gets rows and a superuser. The original gets
other rows. Start the original with one folder of the copy: a source's voter's, a store's, or a controller's.
Expected: that voter stops or is emptied. The table and the view keep their rows, and the copy's superuser is unknown.
Got: the two good voters of the source end; the view has the copy's rows; the copy's superuser logs in.
"""

import contextlib
import shutil
import subprocess
import time

import psycopg
from harness import SCRATCH, Cluster, attempt, until, verdict

COUNTS = "SELECT who, count(*) FROM a.t GROUP BY who"
cluster = Cluster("--sources", "a", "--workers", "2")
own, copy, saved = cluster.dir, SCRATCH / "copy", SCRATCH / "saved"
cluster.connect().execute(f"CREATE TABLE a.t (id int PRIMARY KEY, who text); CREATE MATERIALIZED VIEW v AS {COUNTS}")
cluster.down()
shutil.copytree(own, copy)


def live(folder, who, restarts, rows):
    cluster.dir = folder
    for _ in range(restarts):
        cluster.up()
        cluster.down()
    cluster.up()
    db = cluster.connect()
    for row in range(rows):
        db.execute(f"INSERT INTO a.t VALUES ({row}, '{who}')")
    db.execute(f"CREATE ROLE {who} LOGIN SUPERUSER PASSWORD 'secret'")
    assert until(lambda: attempt(db, "SELECT * FROM v") == [(who, rows)], 30)
    time.sleep(3)
    cluster.down()


def answers():
    with contextlib.suppress(psycopg.Error):
        db = cluster.connect(connect_timeout=5, options="-c statement_timeout=5s")
        return [attempt(db, query) for query in (COUNTS, "SELECT * FROM v")]


live(copy, "theirs", 2, 60)
live(own, "ours", 0, 20)
shutil.copytree(own, saved)
problems, right = [], [[("ours", 20)]] * 2
for voter in ("a-1", "store-1-1", "controller-1"):
    shutil.rmtree(own)
    shutil.copytree(saved, own)
    shutil.rmtree(own / voter)
    shutil.copytree(copy / voter, own / voter)
    up = ["timeout", "30", cluster.launcher, "up", "--allow-faults", "--dir", own]
    if subprocess.run(up, env=cluster.env, capture_output=True).returncode:
        cluster.down()
        shutil.rmtree(own / voter)
        subprocess.run(up, env=cluster.env, capture_output=True)
    first = answers() or []
    if any(isinstance(rows, list) and rows != right[0] for rows in first) or not until(lambda: answers() == right, 30):
        problems.append(f"with {voter}, the table and the view give {first} and then {answers()}")
    with contextlib.suppress(psycopg.Error):
        cluster.connect(user="theirs", password="secret", connect_timeout=5)
        problems.append(f"with {voter}, the copy's superuser logs in")
    cluster.down()
verdict(not problems, "; ".join(problems) or "the copy's folders changed nothing")
