"""freshet.changes shows a row that never existed, if it enters a publication's filter and its transaction then overwrites a long value.

Promise (docs/guides/clients.md): freshet.changes gives a source's changes, in log order.
Steps: one transaction brings a row with an out-of-line value into the filter, and then sets that value and its version.
Expected: each row among the changes has the value of its version, or the range is refused with 72000.
Got: the row enters with its old version and the new value. Views and tables are right.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE docs (id int PRIMARY KEY, live bool NOT NULL, version int, body text STORAGE EXTERNAL);
    CREATE UNIQUE INDEX docs_identity ON docs (id, live); ALTER TABLE docs REPLICA IDENTITY USING INDEX docs_identity;
    INSERT INTO docs VALUES (1, false, 1, repeat('1', 3000)); CREATE PUBLICATION p FOR TABLE docs WHERE (live)""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
assert db.execute("SELECT * FROM shop.docs").fetchall() == []

POSITION = "SELECT pg_current_wal_lsn() - '0/0'"
before = up.execute(POSITION).fetchone()[0]
up.execute("UPDATE docs SET live = true; UPDATE docs SET version = 2, body = repeat('2', 3000)")
after = up.execute(POSITION).fetchone()[0]
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'shop:{after}'")
assert db.execute("SELECT version FROM shop.docs").fetchall() == [(2,)]
rows = attempt(
    db, f"SELECT new_row ->> 'version', left(new_row ->> 'body', 1) FROM freshet.changes('shop', {before}, {after})"
)
verdict(
    str(rows).startswith("72000") or (isinstance(rows, list) and all(version == digit for version, digit in rows)),
    f"the versions and their values are {rows}",
)
