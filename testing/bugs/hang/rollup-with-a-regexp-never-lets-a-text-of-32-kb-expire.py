"""A row with a text of 32 kB never expires, if a rollup counts its words with a regular expression.

Promise: docs/guides/expiry.md: a row goes "normally within half a second", unless a rollup would need "over about a quarter of a second" for it.
Steps: a rollup sums `cardinality(regexp_split_to_array(body, ' +'))`. One row of 32 kB is due, for which a query takes 10 to 50 ms. In the
  control it has 8 kB. `regexp_replace(..., 'g')` does the same.
Expected: the row goes, as in 0.5.0. Got: it stays for good.
Cause (read): `Errors.checkValueSize` counts a value's whole size as effort, and is called each time that it grows. So the effort is
  quadratic where the time is not, and `Folding` gives the row up.
"""

import time

from harness import Cluster, attempt, until, verdict

WORDS = "cardinality(regexp_split_to_array(body, ' +'))"
db = Cluster("--sources", "s", "--workers", "1", memory_mb=3500).connect(options="-c statement_timeout=60s")


def expires(name, sentences):
    db.execute(f"""CREATE TABLE s.{name} (id int PRIMARY KEY, at timestamptz, body text)
        WITH (expire_by = at, expire_after = '100 years')""")
    db.execute(f"CREATE TABLE s.{name}_words ON EXPIRY AS SELECT id, sum({WORDS}) AS words FROM s.{name} GROUP BY 1")
    db.execute(
        f"INSERT INTO s.{name} VALUES (1, '2020-01-01', repeat('the truck left the depot at noon ', {sentences}))"
    )
    for _ in range(5):
        began = time.monotonic()
        db.execute(f"SELECT {WORDS} FROM s.{name}")
    print(f"{name}: a query takes {(time.monotonic() - began) * 1000:.0f} ms")
    db.execute(f"ALTER TABLE s.{name} SET (expire_after = '1 day')")
    return until(lambda: attempt(db, f"SELECT count(*) FROM s.{name}") == [(0,)], 20)


assert expires("control", 250), "the control's row stayed"
gone = expires("reports", 1000)
verdict(gone, f"20 s after it was due, the row {'is gone' if gone else 'is still there'}")
