"""date_part of an interval's epoch, or of seconds and milliseconds, differs from PostgreSQL's in the last place.

Promise: "Only these results can differ" (docs/reference/types-and-functions.md) lists sums of floats and transcendental functions, and not
this. P71 does allow floats' last places, so naming it in that list would do too.
Steps: compare 3,000 values of each field. The control is `extract`, which gives a numeric.
Expected: the same.
Got: 490 epochs, 36 seconds and 41 milliseconds differed, such as 126078.358027 for 126078.35802700001.
Cause (read): `Extraction.defineBoth` rounds the exact numeric once. PostgreSQL divides the microseconds as floats, and then adds.
"""

from pathlib import Path

from harness import Cluster, Postgres, attempt, verdict

db, upstream = Cluster("--sources", "s", "--workers", "2", memory_mb=4000).connect(), Postgres().connect()
SPAN = "g * interval '1 hour 7.123457 seconds' + g / 10 * interval '1 day'"


def differing(call):
    query = f"SELECT {call}::text FROM generate_series(1, 3000) g ORDER BY g"
    return sum(got != right for got, right in zip(attempt(db, query), attempt(upstream, query), strict=True))


FIELDS = "epoch", "second", "milliseconds"
assert not any(differing(f"extract({field} FROM {SPAN})") for field in FIELDS), "the control failed"
counts = {field: differing(f"date_part('{field}', {SPAN})") for field in FIELDS}
listed = (
    "date_part" in Path("docs/reference/types-and-functions.md").read_text().split("## Differences from PostgreSQL")[-1]
)
verdict(listed or not any(counts.values()), f"of 3,000, these differ: {counts}")
