"""Once a user has added a row to a sink's table, the sink loads the whole view again and again.

Promise: P189, "each change arrives exactly once".
Steps: a user adds a row under a key of their own. The view then changes several times a second.
Expected: the sink keeps the row, and writes each change by itself, as 0.4.0 does. Got: they come only by loads.
Cause: PostgresTarget.publish ends in a refusal, and SinkJob starts over.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target = server.connect()
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "TABLE copy") == [(1, 0)], 60), "the first load never came"
target.execute("""CREATE TABLE updates (statement text); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO updates VALUES (current_query()); RETURN NEW; END $$;
    CREATE TRIGGER note BEFORE UPDATE ON copy FOR EACH ROW EXECUTE FUNCTION note();
    ALTER TABLE copy DISABLE TRIGGER freshet_guard; INSERT INTO copy VALUES (-1, 0)""")
assert until(lambda: "no sink wrote" in str(attempt(db, "SELECT waiting_for FROM freshet.sinks")), 60)


def comes_by_itself():
    db.execute("UPDATE s.t SET n = n + 1")
    return target.execute("SELECT 1 FROM updates WHERE statement !~ 'freshet_stage'").fetchall()


verdict(until(comes_by_itself, 30) and len(attempt(target, "TABLE copy")) == 2, "a change must come without a load")
