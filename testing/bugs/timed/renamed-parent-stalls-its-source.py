"""An UPDATE of one row that many rows join stalls the views of other tables.

Promise 5, and docs/guides/tuning-views.md: "A costly view must not harm its neighbours".
Steps: 2 million listings, of which one seller has 45%. A view shows each with its seller's name. Rename that seller twice.
Expected: the view is at most 2 s stale, and its neighbours 0.3 s.
Got: on 6 cores, 4 to 6.5 s for the views that don't read the sellers, and 4.6 to 8.5 s for the one that does.
Control: first, a seller with a tenth as many listings is renamed.
"""

from canaries import Lab, scaled

ROWS = scaled(2_000_000)
lab = Lab()
lab.run("CREATE TABLE app.sellers (id int PRIMARY KEY, name text NOT NULL)")
lab.run(
    "CREATE TABLE app.listings (id bigint PRIMARY KEY, seller int NOT NULL, shelf int NOT NULL, cents int NOT NULL)"
)
lab.load("app.sellers", "i, 'seller ' || i", 5000)
lab.load(
    "app.listings",
    "i, CASE WHEN i % 20 < 9 THEN 1 WHEN i % 200 < 19 AND i % 200 > 9 THEN 2 ELSE 3 + i * 7919 % (1 + i % 4997) END, i % 40, i * 613 % 9000",
    ROWS,
)
lab.views(
    hit="SELECT l.id, s.name, l.cents FROM app.listings l JOIN app.sellers s ON s.id = l.seller",
    same="SELECT shelf, sum(cents) AS cents FROM app.listings GROUP BY shelf",
)
lab.trickle(lambda n, dice: f"UPDATE app.listings SET cents = cents + 1 WHERE id = {dice.randint(1, ROWS)}", 50)
lab.canaries("id = 20")
lab.measure("quiet", 4, counts=False)
lab.control("a tenth", 4, lambda: lab.trigger("UPDATE app.sellers SET name = 'small' WHERE id = 2"))
for turn in range(1, 3):
    rename = f"UPDATE app.sellers SET name = 'brand {turn}' WHERE id = 1"
    lab.measure(f"rename {turn}", 10, lambda sql=rename: lab.trigger(sql))
lab.finish()
