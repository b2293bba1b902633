"""A view of 76 rows that shows the mean age of open tickets visits every ticket whenever time advances.

Promise 5. docs/guides/tuning-views.md warns only of `now()` "in the select list"; the roofline here is one sum and one count a group.
Steps: 500,000 open tickets. A view has avg(now() - opened) and max(now() - opened) for each team.
Expected: the view is at most 2 s stale, and its neighbours 0.3 s, and the workers are nearly idle.
Got: on 6 cores, 8 s for all three at first, with the writers slowed, and then 2.9 s. The workers take 4 cores, and the view is never set apart.
Control: CONTROL=1 subtracts from now() after it has aggregated.
"""

from canaries import CONTROL, Lab, scaled

ROWS = scaled(500_000)
lab = Lab()
lab.run(
    "CREATE TABLE app.tickets (id bigint PRIMARY KEY, team int NOT NULL, replies int NOT NULL, opened timestamptz NOT NULL)"
)
lab.load("app.tickets", "i, 40 / (1 + i % 40) + i % 37, 0, to_timestamp(1700000000 + i * 7)", ROWS)
ages = "avg(extract(epoch FROM now() - opened)) AS mean, max(now() - opened) AS oldest"
if CONTROL:
    ages = "extract(epoch FROM now()) - avg(extract(epoch FROM opened)) AS mean, now() - min(opened) AS oldest"
lab.views(
    hit=f"SELECT team, count(*) AS n, {ages} FROM app.tickets GROUP BY team",
    same="SELECT team, sum(replies) AS replies FROM app.tickets WHERE opened < now() - interval '1 hour' GROUP BY team",
    other="SELECT kind, count(*) AS n FROM app.ticks WHERE now() > timestamptz '2020-01-01 00:00+00' + kind * interval '1 day' GROUP BY kind",
    patience=20,
)
lab.trickle(lambda n, dice: f"UPDATE app.tickets SET replies = replies + 1 WHERE id = {dice.randint(1, ROWS)}", 50)
lab.canaries()
lab.measure("first 15 s", 15)
lab.measure("next 25 s", 25)
lab.finish()
