"""No bug was found: subscribers and live queries stay right while a cluster of 0.5.0 is upgraded under them.

Promises: P330 and P331, and docs/operations/upgrading.md, "subscribers resume".
Steps: four gateways, so that two follow each view through its owners. First only one is new, then every node is, and then the version is raised.
Meanwhile two sources take writes, and each watcher resumes on the next gateway every few seconds.
Expected: each answer is that of its frontier, no watcher has to start over, and live queries work on every new gateway at every stage.
"""

import base64
import bisect
import contextlib
import json
import random
import threading
import time
import urllib.error
import urllib.request
from collections import Counter

import psycopg
from harness import Cluster, last_position, release, until, verdict

GATEWAYS = 4
cluster = Cluster("--sources", "a,hr", "--workers", "2", memory_mb=8000, launcher=release("24d312d2"))
cluster.freshet("apply", "--gateways", str(GATEWAYS))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); CREATE TABLE hr.t (id int PRIMARY KEY, n int)")
for source, rows in ("a", 60), ("hr", 6):
    db.execute(f"INSERT INTO {source}.t SELECT i, i FROM generate_series(0, {rows - 1}) i")
for view in "v1", "v2", "v3":
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT id, id % 6 AS desk, n FROM a.t")
db.execute("CREATE MATERIALIZED VIEW staff AS TABLE hr.t")
db.execute("TABLE v1; TABLE v2; TABLE v3; TABLE staff")

# For each source, its states in order: the position that acknowledged it, whether an earlier try may have landed, and the rows.
past = {"a": [(0, False, tuple(range(60)))], "hr": [(0, False, tuple(range(6)))]}
answers, errors, stage, is_writing = [], Counter(), "all old", True


def write(source, pause):
    dice, connection = random.Random(source), None
    while is_writing:
        rows = list(past[source][-1][2])
        key, is_repeated = dice.randrange(len(rows)), False
        rows[key] = (rows[key] + dice.randrange(1, 100)) % 100
        while True:
            try:
                connection = connection or cluster.connect(dice.randint(1, GATEWAYS), connect_timeout=5)
                connection.execute(f"UPDATE {source}.t SET n = {rows[key]} WHERE id = {key}")
                break
            except psycopg.OperationalError:
                connection, is_repeated = None, True
                time.sleep(0.1)
        position = last_position(connection)
        past[source].append((position, is_repeated, tuple(rows)))
        time.sleep(pause)


def top(rows):
    return sorted(rows, key=lambda row: (-row[2], row[0]))[:5]


def entitled(rows, staff):
    return [row for row in rows if staff[row[1]] < 50]


PAGE = "ORDER BY n DESC, id LIMIT 5"
PLAIN = {
    "v1": lambda rows, _: rows,
    "v2 WHERE desk = 3": lambda rows, _: [row for row in rows if row[1] == 3],
    "v3 WHERE n BETWEEN 20 AND 60": lambda rows, _: [row for row in rows if 20 <= row[2] <= 60],
}
LIVE = {
    f"SELECT * FROM v1 {PAGE}": lambda rows, _: top(rows),
    f"SELECT * FROM v2 WHERE desk IN (SELECT id FROM hr.t WHERE n < 50) {PAGE}": lambda *both: top(entitled(*both)),
    "SELECT * FROM v3 WHERE desk IN (SELECT id FROM staff WHERE n < 50)": entitled,
}
new_gateways = set()


def over_sql(text, gateway, after, rows):
    with cluster.connect(gateway, connect_timeout=5) as connection:
        connection.add_notice_handler(lambda notice: errors.update([f"notice ({stage}) {text}"]))
        resume = f" AFTER '{after}'" if after else ""
        with connection.cursor().copy(f"COPY (SUBSCRIBE {text}{resume}) TO STDOUT") as lines:
            try:
                for frontier, diff, *row in lines.rows():
                    if diff != "0":
                        rows[tuple(map(int, row))] += int(diff)
                    else:
                        yield frontier, {row: count for row, count in rows.items() if count}
            except GeneratorExit:
                connection.close()


def over_http(text, gateway, after, rows):
    login = "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode()
    body = json.dumps({"queries": {"q": {"sql": text, "key": ["id"]}}, "after": after}).encode()
    url = f"http://127.0.0.1:{cluster.sql_port(gateway) + 1}/live"
    by_id = {row[0]: row for row in rows}
    with urllib.request.urlopen(urllib.request.Request(url, body, {"Authorization": login}), timeout=10) as stream:
        for line in stream:
            event = json.loads(line[6:]) if line.startswith(b"data: ") and line.endswith(b"\n") else {}
            if "code" in event:
                errors[f"{event['code']} ({stage}) {event['message']}"] += 1
            if "frontier" in event:
                edit = event["changes"].get("q", {})
                by_id = {} if event.get("whole") else by_id
                for gone in edit.get("delete", []):
                    del by_id[gone["id"]]
                by_id |= {row["id"]: tuple(row.values()) for row in edit.get("put", [])}
                yield event["frontier"], dict.fromkeys(by_id.values(), 1)


def watch(follow, text, truth, gateway):
    frontier, rows = None, {}
    while True:
        gateway = gateway % GATEWAYS + 1
        if text not in PLAIN and gateway not in new_gateways:
            time.sleep(0.05)
            continue
        leaves = time.monotonic() + random.uniform(0.5, 3)
        try:
            with contextlib.closing(follow(text, gateway, frontier, Counter(rows))) as updates:
                for frontier, rows in updates:
                    answers.append(((follow.__name__, text), stage, frontier, rows, truth))
                    if time.monotonic() > leaves:
                        break
        except (psycopg.Error, OSError) as error:
            code = json.load(error)["code"] if isinstance(error, urllib.error.HTTPError) else None
            code = code or getattr(error, "sqlstate", None) or "broken"
            errors[f"{code} ({stage}) {str(error).splitlines()[0][:100] if code != 'broken' else ''}"] += 1
            if code == "72000":
                frontier, rows = None, {}
            time.sleep(0.2)


def states(source, frontier):
    position = int(dict(entry.split(":") for entry in frontier.split(",")).get(source, 0))
    at = bisect.bisect_right(past[source], position, key=lambda state: state[0])
    return [past[source][at - 1][2], *(rows for _, is_repeated, rows in past[source][at : at + 1] if is_repeated)]


def is_right(frontier, rows, truth):
    return any(
        rows == dict.fromkeys(truth([(key, key % 6, n) for key, n in enumerate(loads)], staff), 1)
        for loads in states("a", frontier)
        for staff in states("hr", frontier)
    )


watchers = [(over_sql, text, truth) for text, truth in PLAIN.items()]
watchers += [(over_sql, f"({text})", truth) for text, truth in LIVE.items()]
watchers += [(over_http, text, truth) for text, truth in LIVE.items()]
writers = [threading.Thread(target=write, args=each, daemon=True) for each in (("a", 0.02), ("hr", 0.3))]
for thread in writers + [threading.Thread(target=watch, args=(*w, g), daemon=True) for w in watchers for g in (0, 2)]:
    thread.start()
starved = []


def stay(name):
    global stage
    stage = name
    wanted = {(follow.__name__, text) for follow, text, _ in watchers if new_gateways or text in PLAIN}
    time.sleep(12)

    def missing():
        served = Counter(who for who, when, *_ in list(answers) if when == name)
        return [(name, who) for who in wanted if served[who] < 20]

    until(lambda: not missing(), 30)
    starved.extend(missing())
    stage = f"after {name}"


stay("all old")
cluster.launcher = "./freshet"
cluster.kill(cluster.nodes(name="gateway-3")[0])
time.sleep(1)
cluster.freshet("start", "gateway-3")
new_gateways.add(3)
stay("one new gateway")
cluster.freshet("restart", "--keep-version")
new_gateways.update(range(1, GATEWAYS + 1))
stay("all new")
cluster.freshet("versions", "--raise")
stay("raised")
is_writing = False
for writer in writers:
    writer.join(30)

wrong = [(who, when, at) for who, when, at, rows, truth in list(answers) if not is_right(at, rows, truth)]
for error, count in sorted(errors.items()):
    print(f"{count:6} x {error}")
unexpected = [error for error in errors if not error.startswith(("broken", "notice", "57P", "08"))]
logged = cluster.logs_with(" ERROR ")
verdict(
    not (wrong or unexpected or starved or logged),
    f"{len(wrong)} of {len(answers)} answers were wrong {wrong[:3]}; errors {unexpected}, starved {starved}, logs {logged}",
)
