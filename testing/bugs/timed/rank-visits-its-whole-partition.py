"""A rank over a million players, with 20 new scores a second, stays seconds behind.

Promise 5. docs/guides/tuning-views.md says that a rank visits the later rows of its partition, but few of them change here.
Steps: a view has rank() over all players. Each commit adds a few points to one player, who passes about a hundred others.
Expected: no canary is over 0.3 s stale. A change should cost the ranks that it alters.
Got: on 6 cores, 14 to 17 s while the view is set apart and filled again, and then 4 to 6 s. Its neighbours lose 1.5 to 4.7 s once.
Control: first, the same commits go to the last thousand players.
"""

from canaries import Lab, scaled

ROWS = scaled(1_000_000)
lab = Lab(own_seconds=0.3)
lab.run("CREATE TABLE app.players (id bigint PRIMARY KEY, land int NOT NULL, score bigint NOT NULL)")
lab.load("app.players", f"i, 200 / (1 + i % 97), i * 7919 % {ROWS}", ROWS)
lab.views(
    hit="SELECT id, score, rank() OVER (ORDER BY score DESC) AS place FROM app.players",
    same="SELECT land, sum(score) AS score FROM app.players GROUP BY land",
)
lab.canaries("id = 20")
SCORE, LAST = "UPDATE app.players SET score = score + 100 WHERE id = ", pow(7919, -1, ROWS)
stop = lab.trickle(lambda n, dice: f"{SCORE}{dice.randint(1, 1000) * LAST % ROWS}", 20)
lab.control("the last players", 5)
stop.set()
lab.trickle(lambda n, dice: f"{SCORE}{dice.randint(1, ROWS)}", 20)
lab.measure("first 20 s", 20)
lab.measure("next 15 s", 15)
lab.finish()
