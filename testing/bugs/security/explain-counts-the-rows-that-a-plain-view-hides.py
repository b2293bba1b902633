"""EXPLAIN gives the exact number of hidden rows that meet the reader's own filter, so a reader can work out their values.

Promise: a plain view's reader learns nothing of hidden rows from its own filter.
Steps: a plain view hides the one row with a high price, which is indexed. Its reader halves the range of prices, by EXPLAIN alone.
Expected: EXPLAIN says the same for every bound. Got: the hidden price.
"""

import re
from bisect import bisect_left

from harness import Cluster, attempt, until, verdict

PRICE = 731_902

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
admin = cluster.connect()
admin.execute("CREATE TABLE s.t (tenant text PRIMARY KEY, price int)")
admin.execute(f"INSERT INTO s.t SELECT 'ana' || g, g FROM generate_series(1, 100) g UNION SELECT 'ben', {PRICE}")
admin.execute("CREATE MATERIALIZED VIEW prices AS TABLE s.t; CREATE INDEX by_price ON prices (price)")
admin.execute("CREATE VIEW mine AS SELECT * FROM prices WHERE left(tenant, 3) = current_user")
admin.execute("CREATE USER ana PASSWORD 'ana'; GRANT SELECT ON mine TO ana")
reader = cluster.connect(user="ana", password="ana")


def explained(db, bound):
    text = f"SELECT * FROM mine WHERE price > {bound}"
    db.execute(text)
    return str(attempt(db, f"EXPLAIN {text}"))


def told(bound):
    return re.sub(r"> \d+", "", explained(reader, bound))


assert until(lambda: "by_price" in explained(admin, 1000), 60), "the index is never used"
guess = bisect_left(range(1_000_000), True, lo=1000, key=lambda bound: told(bound) == told(1_000_000))
verdict(guess != PRICE, f"the reader makes the hidden price {guess}, and it is {PRICE}")
