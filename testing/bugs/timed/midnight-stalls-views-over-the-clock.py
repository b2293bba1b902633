"""Rows that expire at one instant stall no view that reads the clock.

Promise: P273 of testing/checker/PROMISES.md.
Steps: 2 million offers expire at once, as they would at midnight, and a tenth as many 5 s earlier. A view lists the valid ones with their shops.
Got, shortly before a2ed225e: on 6 cores, 3.3 s for that view, which left its group, and under 0.3 s for the others.
"""

import time

from canaries import Lab, scaled

ROWS = scaled(2_200_000)
lab = Lab(own_seconds=1)
midnight = int(time.time() + 20 + ROWS / 60_000)
lab.run("CREATE TABLE app.shops (id int PRIMARY KEY, city int NOT NULL)")
lab.run(
    "CREATE TABLE app.offers (id bigint PRIMARY KEY, shop int NOT NULL, cents int NOT NULL, ends timestamptz NOT NULL)"
)
lab.load("app.shops", "i, i % 300", 50_000)
ends = f"to_timestamp({midnight} + CASE WHEN i % 50 = 0 THEN 86400 WHEN i % 11 = 0 THEN -5 ELSE 0 END)"
lab.load("app.offers", f"i, 1 + i * 7919 % (1 + i % 49999), i * 613 % 9000, {ends}", ROWS)
ALWAYS = "now() > timestamptz '2020-01-01 00:00+00' + kind * interval '1 day'"
lab.views(
    hit="SELECT o.id, s.city, o.cents FROM app.offers o JOIN app.shops s ON s.id = o.shop WHERE o.ends > now()",
    same="SELECT shop % 40 AS chain, count(*) AS n, sum(cents) AS cents FROM app.offers WHERE ends > now() GROUP BY 1",
    other=f"SELECT kind, count(*) AS n FROM app.ticks WHERE {ALWAYS} GROUP BY kind",
    plain="SELECT count(*) AS n FROM app.ticks",
)
lab.trickle(lambda n, dice: f"UPDATE app.offers SET cents = cents + 1 WHERE id = {dice.randint(1, ROWS)}", 50)
lab.canaries("id = 50")
lab.watch("plain", stream="app")
assert time.time() < midnight - 6, "the views were not ready before midnight"
time.sleep(max(0, midnight - time.time() - 6))
lab.control("a tenth", 5)
lab.measure("midnight", 12)
lab.finish()
