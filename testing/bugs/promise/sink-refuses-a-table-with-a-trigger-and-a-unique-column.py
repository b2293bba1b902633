"""CREATE SINK refuses a table that has a trigger and a second unique column, which 0.4.0 took.

Promise: P197, "A sink takes an empty table that has more columns, partitions or triggers", and P115, "A changed row is an UPDATE."
Steps: such a table, to which a foreign key refers too, gets a sink. Two rows then trade their unique values.
Expected: the table follows, by one update of each row. Got: 55000.
Cause: TargetTable.requireNoSnag refuses a table whose rows it couldn't delete and insert again, in case they should trade values.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target.execute("""
    CREATE TABLE copy (id int PRIMARY KEY, van int NOT NULL UNIQUE); CREATE TABLE log (event text);
    CREATE TABLE notes (id int REFERENCES copy ON DELETE CASCADE);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_OP); RETURN NULL; END';
    CREATE TRIGGER note AFTER UPDATE OR DELETE ON copy FOR EACH ROW EXECUTE FUNCTION note()""")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, van int); INSERT INTO s.t VALUES (1, 1), (2, 2)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
if refusal := attempt(db, f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))"):
    verdict(False, refusal)
assert until(lambda: len(attempt(target, "TABLE copy")) == 2, 60), "the first load never came"
target.execute("INSERT INTO notes VALUES (1)")
db.execute("UPDATE s.t SET van = 3 - van")
traded = until(lambda: attempt(target, "TABLE copy ORDER BY id") == [(1, 2), (2, 1)], 30)
log, notes = attempt(target, "TABLE log"), attempt(target, "TABLE notes")
verdict(
    traded and log == [("UPDATE",)] * 2 and notes == [(1,)] and "23505" in attempt(target, "UPDATE copy SET van = 1"),
    f"the log has {log}, the notes {notes}, and the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
