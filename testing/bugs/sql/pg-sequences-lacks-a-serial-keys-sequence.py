"""A serial key's sequence is in pg_class, but in neither pg_sequences nor information_schema.sequences.

Promise: P71, an answer is one that PostgreSQL could give.
Steps: make a table with a serial key, and read both views. Expected: its sequence in each. Got: no rows.
"""

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "a", "--workers", "1", memory_mb=3500).connect()
db.execute("CREATE TABLE a.t (id serial PRIMARY KEY)")
views = ("sequencename FROM pg_sequences", "sequence_name FROM information_schema.sequences")
names = [attempt(db, f"SELECT {view}") for view in views]
verdict(names == [[("t_id_seq",)]] * 2, f"they list {names}")
