"""Migrations that make a table and record it in two older ones, all in one transaction, while leaders and gateways fail.

Each must be there whole or not at all: to every reader, at the end, and in a backup. One that was acknowledged must be there, under the
serial number that it was told, and one that was refused must not. No serial number is given twice. SEED and SECONDS_OF_LOAD vary the run.
"""

import itertools
import os
import random
import subprocess
import time
from collections import Counter

import psycopg
from harness import SCRATCH, Cluster, attempt, until, verdict
from versions import Trial

MADE = "SELECT tablename::text FROM pg_tables WHERE tablename LIKE 'made%'"
TOTALS = "SELECT (SELECT count(*) FROM s.history), (SELECT sum(n) FROM s.totals)"

faults = random.Random(int(os.environ.get("SEED", 1)))
cluster = Cluster("--sources", "s", "--workers", "1")
cluster.connect().execute("""CREATE TABLE s.history (id serial PRIMARY KEY, name text); CREATE TABLE s.totals (id int PRIMARY KEY, n int);
    CREATE TABLE s.tickets (id bigserial PRIMARY KEY, n int); INSERT INTO s.totals VALUES (0, 0), (1, 0)""")
trial, names = Trial(cluster), map("made{}".format, itertools.count())
acknowledged, refused, tickets, backups = {}, set(), Counter(), []


def keep_doing(turn, pause):
    def session():
        try:
            with cluster.connect(random.choice([1, 2]), connect_timeout=5) as db:
                db.execute(f"SET statement_timeout = {random.choice([20, 300, 10000, 10000])}")
                for _ in range(10):
                    if not trial.over.wait(pause):
                        turn(db)
        except psycopg.Error as error:
            trial.errors[f"{error.sqlstate or 'broken'} {str(error).splitlines()[0][:100]}"] += 1

    trial.repeat(session, 0.02)


def migrate(db):
    name, is_sent = next(names), False
    try:
        db.execute(f"BEGIN; CREATE TABLE s.{name} (id int PRIMARY KEY); INSERT INTO s.{name} VALUES (1)")
        (number,) = db.execute(f"INSERT INTO s.history (name) VALUES ('{name}') RETURNING id").fetchone()
        db.execute(f"UPDATE s.totals SET n = n + 1 WHERE id = {number % 2}")
        is_sent = True
        db.execute("COMMIT")
        acknowledged[name] = number
    except psycopg.Error as error:
        if not is_sent or error.sqlstate not in (None, "40003"):
            refused.add(name)
        raise


def shuffle(db):
    db.execute("UPDATE s.totals SET n = n + 1 - 2 * id")
    (number,) = db.execute("INSERT INTO s.tickets (n) VALUES (1) RETURNING id").fetchone()
    tickets[number] += 1
    db.execute(random.choice(["DELETE FROM s.tickets", "TRUNCATE s.tickets"]))


def read(db):
    least = max(len(acknowledged), len(db.execute(MADE).fetchall()))
    db.execute(begin := random.choice(["BEGIN", "BEGIN READ ONLY", ""]))
    recorded, total = db.execute(TOTALS).fetchone()
    db.execute(begin and "COMMIT")
    if recorded != total or recorded < least:
        trial.problems.append(f"{begin} read {recorded} records and a total of {total}, after {least} were made")


def back_up():
    folder = SCRATCH / f"backup-{next(names)}"
    if not cluster.freshet("backup", "--to", str(folder), check=False).returncode:
        backups.append(folder)


def halves(db):
    made, recorded = {name for (name,) in db.execute(MADE)}, dict(db.execute("SELECT name, id FROM s.history"))
    yield from (f"{name} is only made or only recorded" for name in made ^ set(recorded))
    yield from (f"{name} lacks its row" for name in made if attempt(db, f"TABLE s.{name}") != [(1,)])
    if db.execute(TOTALS).fetchone() != (len(made), len(made)):
        yield f"{len(made)} were made, and the totals are {attempt(db, TOTALS)}"


for client, pause in (migrate, 0.05), (migrate, 0.05), (shuffle, 0.1), (read, 0.01), (read, 0.01):
    keep_doing(client, pause)
trial.repeat(back_up, 10)
trial.repeat(lambda: trial.strike(faults, ["source", "controller", "gateway", "gateway"]), 0.5)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 60)))
problems, db = trial.finish(), cluster.connect(options="-c statement_timeout=20s")
if not until(lambda: not attempt(db, "UPDATE s.totals SET n = n + 1 - 2 * id; DELETE FROM s.history WHERE id < 0"), 60):
    problems.append("the tables take no writes any more")
recorded = dict(db.execute("SELECT name, id FROM s.history"))
problems += halves(db)
problems += [f"{each} was acknowledged, and is not there" for each in acknowledged.items() - recorded.items()]
problems += [f"{name} was refused, and is there" for name in refused & set(recorded)]
problems += [f"serial number {number} was given twice" for number, times in tickets.items() if times > 1]
for backup in backups[-3:]:
    folder = f"{backup}-restored"
    command = ["restore", "--from", backup, "--new-history", "--port", str(cluster.port + 500), "--dir", folder]
    try:
        subprocess.run([cluster.launcher, *command], env=cluster.env, check=True, capture_output=True)
        with open(f"{folder}/url") as url, psycopg.connect(url.read().strip(), autocommit=True) as restored:
            problems += [f"in a backup, {problem}" for problem in halves(restored)]
    finally:
        subprocess.run([cluster.launcher, "down", "--dir", folder], capture_output=True)
print(*problems[:10], sep="\n")
assert len(acknowledged) > 20 and backups
verdict(
    not problems, f"{len(problems)} problems in {len(recorded)} migrations, {len(acknowledged)} of them acknowledged"
)
