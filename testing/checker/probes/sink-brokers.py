"""A sink into three Kafka brokers, over TLS with a SCRAM login. Its holder is killed in its first load, and each broker in turn later.

Whenever the progress topic names a frontier, the records before its offsets must add up to one version of the view, and never an earlier
one. No record may repeat its key's value. Brokers with another certificate must be refused, and no log may have the password.
"""

import json
import os
import random
import time
from collections import defaultdict, deque

from brokers import PASSWORD, USER, Brokers
from harness import Cluster, attempt, until, verdict

ROWS = 500_000
draw = random.Random(int(os.environ.get("SEED", 1)))
kafka, cluster = Brokers(3), Cluster("--sources", "s", "--workers", "2", memory_mb=10_000)
problems, rows = [], dict.fromkeys(range(ROWS), 0)
cluster.connect().execute("CREATE TABLE s.t (id int PRIMARY KEY, v int)")
cluster.connect().execute(f"INSERT INTO s.t SELECT g, 0 FROM generate_series(0, {ROWS - 1}) g")
cluster.connect().execute("CREATE MATERIALIZED VIEW v AS SELECT id, v, repeat(md5(id::text), 4) AS note FROM s.t")
cluster.connect().execute("SELECT count(*) FROM v")


def digest(row):
    return hash(str(row))


versions = [sum(map(digest, rows.items()))]


def create(authority):
    login = f"user '{USER}', password '{PASSWORD}', sslrootcert '{authority}'"
    into = f"KAFKA (brokers '{kafka.guarded}', topic 'v', key (id), {login})"
    return attempt(cluster.connect(), f"CREATE SINK k FROM v INTO {into}")


def state():
    with cluster.connect() as db:
        return db.execute("SELECT gateway, coalesce(waiting_for, ''), frontier FROM freshet.sinks").fetchone()


def write_for(seconds):
    db, end = cluster.connect(), time.monotonic() + seconds
    while time.monotonic() < end:
        low, version = draw.randrange(ROWS), len(versions)
        db.execute(f"""DELETE FROM s.t WHERE id = {low - 1};
            INSERT INTO s.t SELECT g, {version} FROM generate_series({low}, {low + 99}) g ON CONFLICT (id) DO UPDATE SET v = {version}""")
        rows.pop(low - 1, None)
        rows.update(dict.fromkeys(range(low, low + 100), version))
        versions.append(sum(map(digest, rows.items())))
        time.sleep(0.2)
    (commit,) = db.execute("SHOW freshet.last_commit").fetchone()
    if not until(lambda: state()[2] == commit, 120):
        problems.append(f"it never caught up: {state()}")


if "SSL" not in (answer := create(kafka.new_certificate("stranger"))):
    problems.append(f"another authority's certificate gave {answer}")
gateways = {node["name"]: node for node in cluster.nodes(role="gateway")}
assert (answer := create(kafka.authority)) == [], answer
assert until(lambda: "% done" in (reason := state()[1]) and " 0%" not in reason, 120), f"no load was seen: {state()}"
cluster.kill(holder := gateways[state()[0]])
cluster.freshet("start", holder["name"])
assert until(lambda: not cluster.nodes(role="gateway", ready=False), 60), "the gateway never came back"
write_for(2)
for number in range(3):
    began = time.monotonic()
    kafka.kill(number)
    write_for(2)
    print(f"current {time.monotonic() - began:.1f} s after broker {number} was killed")
    kafka.start(number)
    write_for(3)

partitions, held, total, shown = defaultdict(deque), {}, 0, []
for partition, offset, key, value in kafka.records("v"):
    partitions[partition].append((int(offset), json.loads(key)["id"], (json.loads(value) or {}).get("v")))
progress = [json.loads(value) for *_, value in kafka.records("v.freshet-progress")]
for step in progress:
    for partition, records in partitions.items():
        while records and records[0][0] < step["offsets"].get(partition, 0):
            _, key, value = records.popleft()
            if held.get(key) == value:
                problems.append(f"key {key} was given {value} again")
            total -= digest((key, held.pop(key))) if key in held else 0
            if value is not None:
                held[key] = value
                total += digest((key, value))
    if step["frontier"]:
        shown.append(versions.index(total) if total in versions else -1)
if -1 in shown or shown != sorted(shown) or held != rows or any(partitions.values()):
    problems.append(f"the topic showed the versions {shown} of {len(versions)}")
problems += [f"the log of {node} has the password" for node in cluster.logs_with(PASSWORD)]
pieces = [step["holder"]["token"] for step in progress if not step["complete"]]
assert problems or len(set(pieces)) > 1, "the load ended before its holder was killed"
print(*problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in a load of {len(pieces)} pieces, and {len(shown)} frontiers")
