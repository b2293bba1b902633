"""One big group in a jsonb_agg, with 20 small commits a second, loads the stores and stalls the views of other tables.

Promise 5.
Steps: a view has one JSON list of members for each of 2,000 teams. One team has 100,000 members, whose list takes 5 MB.
Expected: the view is at most 2 s stale, and its neighbours 0.3 s.
Got: on 6 cores, 7 to 14 s for its neighbours until it is set apart, and then 4.5 s for itself. The stores take 2 GB of disk in 45 s.
Control: first, the same commits go to a team of a tenth the size.
"""

from canaries import Lab, scaled

ROWS = scaled(200_000)
lab = Lab()
lab.run("CREATE TABLE app.members (id bigint PRIMARY KEY, team int NOT NULL, name text NOT NULL, visits int NOT NULL)")
lab.load(
    "app.members", "i, CASE WHEN i % 2 = 0 THEN 0 WHEN i % 20 = 1 THEN 1 ELSE 2 + i % 1999 END, 'member ' || i, 0", ROWS
)
lab.views(
    hit="SELECT team, jsonb_agg(jsonb_build_object('id', id, 'name', name, 'visits', visits) ORDER BY id) AS people FROM app.members GROUP BY team",
    same="SELECT team % 40 AS floor, sum(visits) AS visits FROM app.members GROUP BY 1",
)
lab.canaries("team = 7")
VISIT = "UPDATE app.members SET visits = visits + 1 WHERE id = "
stop = lab.trickle(lambda n, dice: f"{VISIT}{dice.randrange(1, ROWS, 20)}", 10)
lab.control("a tenth", 10)
stop.set()
lab.trickle(lambda n, dice: f"{VISIT}{dice.randint(1, ROWS)}", 20)
lab.measure("first 20 s", 20)
lab.measure("next 15 s", 15)
lab.say("disk", lab.disk())
lab.finish()
