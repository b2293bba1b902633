"""With a few hundred small tables, a source refuses every COPY and INSERT ... SELECT of over 32 kB, for good.

docs/reference/limits.md: 53200 means that "others hold what is needed, so it is worth trying again". Tables "spill to disk".

Steps: load 120 kB into each of 500 tables, one at a time, from one session. That is 60 MB in all.
Expected: every load succeeds.
Got: from about the 300th, "no room for another open transaction ... Too many are open", with none open, however long one waits.
Tables that are each too small to spill have taken the budget.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect()
db.execute("; ".join(f"CREATE TABLE a.t{i} (id int PRIMARY KEY, note text)" for i in range(500)))
for table in range(500):
    load = f"INSERT INTO a.t{table} SELECT i, repeat(md5(i::text), 62) FROM generate_series(1, 60) i"
    if not until(lambda load=load: attempt(db, load) == [], 15):
        verdict(False, f"after {table} tables, and 15 s of trying again, a load of 120 kB gets {attempt(db, load)}")
verdict(True, "500 tables were loaded")
