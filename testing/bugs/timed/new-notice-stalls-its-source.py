"""An INSERT or DELETE of one row that many rows left-join puts views seconds behind.

Promise 5, and docs/guides/tuning-views.md: "A costly view must not harm its neighbours".
Steps: 1.6 million meters, half of them in one grid. A view shows each with its grid's outage notice, if any. Post a notice, and withdraw it.
Expected: no canary is over 2 s stale.
Got: on 6 cores, 9.9 s for the view, which is set apart and filled again, and 1.6 s for the others.
Control: first, a small grid gets a notice.
"""

from canaries import Lab, scaled

ROWS = scaled(1_600_000)
lab = Lab()
lab.run("CREATE TABLE app.outages (grid text PRIMARY KEY, reason text NOT NULL, until_hour int NOT NULL)")
lab.run(
    "CREATE TABLE app.meters (serial bigint PRIMARY KEY, grid text NOT NULL, tariff int NOT NULL, reading bigint NOT NULL)"
)
lab.load(
    "app.meters",
    "i, 'grid-' || CASE WHEN i % 2 = 0 THEN 0 ELSE 1 + i * 31 % (1 + i % 811) END, i % 23, i * 977 % 70001",
    ROWS,
)
lab.views(
    hit="SELECT m.serial, m.tariff, o.reason, o.until_hour FROM app.meters m LEFT JOIN app.outages o USING (grid)",
    same="SELECT tariff, count(*) AS n, sum(reading) AS used FROM app.meters GROUP BY tariff",
)
lab.trickle(lambda n, dice: f"UPDATE app.meters SET reading = reading + 3 WHERE serial = {dice.randint(1, ROWS)}", 50)
lab.canaries("serial = 44")
lab.control("a small grid", 6, lambda: lab.trigger("INSERT INTO app.outages VALUES ('grid-9', 'repairs', 11)"))
lab.measure("posted", 10, lambda: lab.trigger("INSERT INTO app.outages VALUES ('grid-0', 'storm damage', 18)"))
lab.measure("withdrawn", 10, lambda: lab.trigger("DELETE FROM app.outages WHERE grid = 'grid-0'"))
lab.finish()
