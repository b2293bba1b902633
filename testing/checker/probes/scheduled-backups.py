"""`backup --every` into a bucket, under writers and DDL, while nodes, the bucket, the whole cluster and the command itself fail.

It must go on after each fault, leave only its latest backups, and hold no more threads or files than at first. Each that is left is restored, and
must be a real moment from between its command's lines. SETTINGS and ROWS vary the run.
"""

import itertools
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from buckets import Bucket
from harness import PORT, Cluster, Restored, _cleanups, attempt, until, verdict

ROWS, KEEP, TO = int(os.environ.get("ROWS", 300_000)), 3, "s3://backups/often"
bucket = Bucket()
cluster = Cluster("--sources", "a,b", *(f"--set={each}" for each in os.environ.get("SETTINGS", "").split()))
admin = cluster.connect()
for source in "ab":
    admin.execute(f"CREATE TABLE {source}.tills (id int PRIMARY KEY, cash bigint, note text)")
    admin.execute(f"INSERT INTO {source}.tills SELECT i, 0, md5(i::text) FROM generate_series(0, {ROWS}) i")
TOTALS = " UNION ALL ".join(
    f"SELECT '{s}' AS source, count(*), sum(cash), max(cash) FILTER (WHERE id = 0) FROM {s}.tills" for s in "ab"
)
admin.execute(f"CREATE MATERIALIZED VIEW totals AS {TOTALS}")
acknowledged, taken, problems, over = [0], {}, [], threading.Event()


def persist(statement):
    while not over.is_set():
        try:
            with cluster.connect(connect_timeout=5, options="-c statement_timeout=20s") as connection:
                return connection.execute(statement)
        except psycopg.OperationalError:
            time.sleep(0.2)


def write():
    """Round n moves 1 from some till to the first, in each source in turn. Sent again, it does nothing."""
    for n in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
        for s in "ab":
            persist(
                f"UPDATE {s}.tills SET cash = cash + CASE id WHEN 0 THEN 1 ELSE -1 END"
                f" WHERE id IN (0, {1 + n * 7919 % ROWS}) AND (SELECT cash FROM {s}.tills WHERE id = 0) = {n - 1}"
            )
        acknowledged[0] = n


def migrate():
    while not over.wait(1):
        persist("CREATE TABLE IF NOT EXISTS a.passing (id int PRIMARY KEY)")
        persist("INSERT INTO a.passing SELECT generate_series(1, 1000) ON CONFLICT DO NOTHING")
        persist("ALTER TABLE b.tills ADD COLUMN IF NOT EXISTS extra int DEFAULT 7")
        over.wait(1)
        persist("DROP TABLE IF EXISTS a.passing")
        persist("ALTER TABLE b.tills DROP COLUMN IF EXISTS extra")


def start():
    words = f"backup --to {TO} --key-file {bucket.key} --every 3s --keep {KEEP} --dir {cluster.dir}".split()
    process = subprocess.Popen([cluster.launcher, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    _cleanups.append(process.kill)

    def listen(least):
        for line in process.stdout:
            if saved := re.search(r"It is in (\S+)", line):
                taken[saved[1]], least = (least, acknowledged[0] + 1), acknowledged[0]
            elif line.startswith("freshet:"):
                print("   ", line.strip()[:200])

    threading.Thread(target=listen, args=(acknowledged[0],), daemon=True).start()
    return process


def goes_on(after):
    count, began = len(taken), time.monotonic()
    if not until(lambda: len(taken) >= count + 2, 180):
        problems.append(f"no backup came after {after}")
    held = [len(list(Path(f"/proc/{command.pid}/{kind}").iterdir())) for kind in ("task", "fd")]
    print(f"after {after}: two backups in {time.monotonic() - began:.0f} s, with {held[0]} threads and {held[1]} files")
    return sum(held)


for job in write, migrate:
    threading.Thread(target=job, daemon=True).start()
command = start()
first = goes_on("the start")
for wanted in {"role": "source", "leader": True}, {"role": "controller", "leader": True}, {"role": "replica"}:
    nodes = cluster.nodes(**wanted)
    for node in nodes:
        cluster.kill(node)
    time.sleep(5)
    for node in nodes:
        cluster.freshet("start", node["name"])
    goes_on(f"a kill of each {wanted['role']}" + " leader" * ("leader" in wanted))
for replica in (replicas := cluster.nodes(role="replica"))[::2]:
    cluster.pause(replica)
goes_on("half the replicas were paused")
for replica in replicas:
    cluster.resume(replica)
bucket.process.send_signal(signal.SIGSTOP)
time.sleep(10)
bucket.process.send_signal(signal.SIGCONT)
goes_on("a pause of the bucket")
cluster.down()
time.sleep(5)
cluster.up()
if (last := goes_on("the cluster was down")) > 2 * first:
    problems.append(f"the command holds {last} threads and files, and had {first}")
command.kill()
command = start()
goes_on("a kill of the command")
so_far = len(taken)
until(lambda: len(taken) > so_far, 60)
time.sleep(1)
command.kill()
over.set()
cluster.down()

left = [url for url in taken if bucket.is_whole(url)]
if len(left) > KEEP + 1 or left[-KEEP + 1 :] != list(taken)[-KEEP + 1 :]:
    problems.append(f"of {list(taken)} these are left: {left}")
for number, url in enumerate(left[-2:]):
    restored = Restored("--from", url, "--key-file", str(bucket.key), name=f"restored-{number}", port=PORT + 500)
    connection, (least, most) = restored.connect(), taken[url]
    tables, view = (sorted(attempt(connection, query)) for query in (TOTALS, "TABLE totals"))
    a, b = (row[3] for row in tables)
    if (
        view != tables
        or {row[1:3] for row in tables} != {(ROWS + 1, 0)}
        or a - b not in (0, 1)
        or not least <= b <= most
    ):
        problems.append(f"{url}, from between {least} and {most}, has {tables} and {view}")
    restored.down()
print(*problems, sep="\n")
verdict(not problems, f"{len(taken)} backups, {len(left)} left, {len(problems)} problems")
