"""A partitioned table with no key loses its views when a new partition has a replica identity index.

Promise (postgres.md): when "an empty partition is added", Freshet follows. A table may have REPLICA IDENTITY USING INDEX.
Steps: follow a table through its root, with REPLICA IDENTITY FULL on its partition. Add one whose identity is a unique index, and write to it.
Expected: the view follows. Got: it fails with 55000.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE events (id int NOT NULL, day int NOT NULL, n int) PARTITION BY LIST (day)")


def add(day):
    up.execute(f"""CREATE TABLE events_{day} PARTITION OF events FOR VALUES IN ({day});
        CREATE UNIQUE INDEX key_{day} ON events_{day} (day, id); ALTER TABLE events_{day} REPLICA IDENTITY USING INDEX key_{day}""")
    up.execute(f"INSERT INTO events VALUES ({day}, {day}, 1)")


add(1)
up.execute(
    "ALTER TABLE events_1 REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)"
)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM s.events")
assert db.execute("TABLE v").fetchall() == [(1,)]
add(2)
up.execute("UPDATE events SET n = 5")
verdict(until(lambda: attempt(db, "TABLE v") == [(10,)], 30), f"the view gives {attempt(db, 'TABLE v')}")
