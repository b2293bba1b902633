"""Sinks that 0.5.0 made, handed to and fro between a gateway of 0.5.0 and one of this build, and then through the raise.

Each target must come to equal the view at every step, and no row or record may be written that changes nothing. What 0.5.0 left wrong
must be mended, and a table whose sink it dropped is refused only if somebody has written there since.
"""

import json

from brokers import Brokers
from harness import Cluster, Postgres, attempt, release, until, verdict

OLD = release("24d312d2")
kafka, server = Brokers(), Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=OLD)
target, problems, gateway = server.connect(prepare_threshold=None), [], 1


def send(statement):
    with cluster.connect(gateway) as db:
        return attempt(db, statement)


def expect(what, holds):
    print("ok " if holds else "BAD", what)
    problems.extend([] if holds else [f"{what}: {send('SELECT name, waiting_for FROM freshet.sinks')}"])


def table_sink(name):
    return f"CREATE SINK {name} FROM v INTO POSTGRES (url '{server.url}', table '{name}', key (id))"


def topic_rows(topic):
    values = {}
    for _, _, key, value in kafka.records(topic):
        if values.get(key, "null") == value:
            problems.append(f"{key} was given {value} again")
        values[key] = value
    return sorted((row["id"], row["n"]) for row in map(json.loads, values.values()) if row)


def is_equal(*tables):
    wanted = send("SELECT id, n FROM v ORDER BY id")
    return (
        all(attempt(target, f"SELECT id, n FROM {table} ORDER BY id") == wanted for table in tables)
        and topic_rows("by_id") == wanted == topic_rows("by_tag")
        and send("SELECT 1 FROM freshet.sinks WHERE waiting_for IS NOT NULL AND NOT stopped") == []
    )


def change(what, *tables):
    send("UPDATE s.t SET n = n + 1 WHERE id % 2 = 1; DELETE FROM s.t WHERE id = (SELECT max(id) FROM s.t)")
    send("REFRESH MATERIALIZED VIEW v")
    expect(what, until(lambda: is_equal("running", *tables), 60))


def hand_to(number, other_launcher):
    """The other gateway comes back once this one holds every sink."""
    global gateway
    gateway, other = number, f"gateway-{3 - number}"
    cluster.kill(*cluster.nodes(name=other))
    holders = "SELECT DISTINCT gateway FROM freshet.sinks WHERE NOT stopped"
    assert until(lambda: send(holders) == [(f"gateway-{number}",)], 60), "the sinks were not taken over"
    cluster.launcher = other_launcher
    cluster.freshet("start", other)
    cluster.launcher = OLD
    assert until(lambda: not cluster.nodes(role="gateway", ready=False), 60), "the gateway never came back"


send("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t SELECT g, 0 FROM generate_series(1, 40) g")
send("CREATE MATERIALIZED VIEW v AS SELECT *, CASE id WHEN 1 THEN 'null' ELSE to_jsonb(id) END AS tag FROM s.t")
for name in "running", "stopped", "dropped", "reused":
    send(table_sink(name))
for key in "id", "tag":
    send(f"CREATE SINK by_{key} FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'by_{key}', key ({key}))")
change("0.5.0 fills them", "stopped", "dropped", "reused")
send("ALTER SINK stopped STOP; DROP SINK dropped; DROP SINK reused")
target.execute("""
    UPDATE running SET n = -1 WHERE id = 2; INSERT INTO reused VALUES (-1, -1);
    CREATE TABLE idle (id int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO idle VALUES (NEW.id); RETURN NULL; END';
    CREATE TRIGGER note AFTER UPDATE ON running FOR EACH ROW WHEN (OLD = NEW) EXECUTE FUNCTION note()""")
hand_to(1, "./freshet")
for _ in range(2):
    hand_to(2, OLD)
    change("this build goes on, and mends what differs")
    hand_to(1, "./freshet")
    change("0.5.0 goes on")
gateway = 2
expect("this build stops a sink that 0.5.0 holds", send("ALTER SINK running STOP; ALTER SINK by_id STOP") == [])
gateway = 1
expect("0.5.0 starts it", send("ALTER SINK running START; ALTER SINK by_id START") == [])
change("it goes on")
cluster.launcher = "./freshet"
cluster.freshet("restart")
expect("the others are taken up", send("ALTER SINK stopped START") == send(table_sink("dropped")) == [])
expect("but not a table with a user's row", "55000" in send(table_sink("reused")))
send(
    "INSERT INTO s.t VALUES (0, 0); CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT *, "
    + "CASE id WHEN 0 THEN NULL WHEN 1 THEN 'null' ELSE to_jsonb(id) END AS tag FROM s.t"
)
change("all go on after the raise", "stopped", "dropped")
expect(
    "others' edits are refused",
    all("42501" in attempt(target, f"DELETE FROM {name}") for name in ("running", "stopped")),
)
expect("no row was written idly", attempt(target, "TABLE idle") == [])
verdict(not problems, f"{len(problems)} problems: {problems[:5]}")
