"""A long array in a key holds a sink up for good, if another key has made its index one of hashes before.

Promise: "Once a key has over 2,700 bytes, the sink's unique index holds hashes of the key's texts, arrays and `bytea`s" (docs/reference/sinks.md, P189).
Steps: the key is a text and an int[]. First comes a row with a long text, and then one with a long array. In the control they come in the other order.
Expected: both rows come. Got: the sink waits for "index row size 8048 exceeds btree version 4 maximum 2704".
Cause (read): `KeyIndex.isToBeHashed` leaves an array as it is while none is long, and `mayBecomeHashed` is false for any index that has hashes.
"""

from harness import Cluster, Postgres, attempt, until, verdict

TEXT = "SELECT 1, string_agg(md5(i::text), ''), ARRAY[1] FROM generate_series(1, 300) i"
ARRAY = "SELECT 2, 'short', array_agg((i::bigint * i * 7919 % 2000000011)::int) FROM generate_series(1, 2000) i"
server = Postgres()
target = server.connect()
db = Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()


def follows(name, *rows):
    db.execute(f"CREATE TABLE s.{name} (id int PRIMARY KEY, label text, stops int[])")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    db.execute(f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{server.url}', table '{name}', key (label, stops))")
    came = []
    for count, row in enumerate(rows, 1):
        db.execute(f"INSERT INTO s.{name} {row}")
        came.append(until(lambda count=count: attempt(target, f"SELECT count(*) FROM {name}") == [(count,)], 30))
    assert came[0], "the first row did not come"
    return came[1]


assert follows("control", ARRAY, TEXT), "the control failed"
followed = follows("routes", TEXT, ARRAY)
verdict(followed, f"the sinks wait for {attempt(db, 'SELECT name, waiting_for FROM freshet.sinks')}")
