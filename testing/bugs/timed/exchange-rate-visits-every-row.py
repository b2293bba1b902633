"""A new exchange rate makes a view of 40 totals visit every payment, so that it falls behind and takes over a core.

Promise 5, and docs/guides/tuning-views.md: "A change costs about the same in a table of any size, plus the rows of the result that it alters."
Steps: 5 million payments, 70% in one currency. A view has sum(amount * rate) for each of 40 branches. One rate changes, and then all 30 do each second.
Expected: the view is at most 2 s stale, and its neighbours 0.3 s.
Got: on 6 cores, 3.3 s for one rate, as the view is set apart and filled again. Then 2.0 s, with the workers on 3.5 cores.
Control: CONTROL=1 sums each currency before it multiplies, which gives the same rows.
"""

from canaries import CONTROL, Lab, scaled

ROWS = scaled(5_000_000)
lab = Lab()
lab.run("CREATE TABLE app.rates (currency int PRIMARY KEY, rate numeric(12, 6) NOT NULL)")
lab.run(
    "CREATE TABLE app.payments (id bigint PRIMARY KEY, currency int NOT NULL, branch int NOT NULL, amount numeric(12, 2) NOT NULL)"
)
lab.load("app.rates", "i, 1 + i / 100.0", 30)
lab.load(
    "app.payments",
    "i, CASE WHEN i % 10 < 7 THEN 1 ELSE 2 + i % 29 END, i * 7919 % 997 % 40, i * 613 % 999983 / 100.0",
    ROWS,
)
paid = "(SELECT currency, branch, sum(amount) AS amount FROM app.payments GROUP BY 1, 2)" if CONTROL else "app.payments"
lab.views(
    hit=f"SELECT branch, sum(amount * rate) AS total FROM {paid} p JOIN app.rates r USING (currency) GROUP BY branch",
    same="SELECT branch, count(*) AS n, sum(amount) AS amount FROM app.payments GROUP BY branch",
)
lab.trickle(lambda n, dice: f"UPDATE app.payments SET amount = amount + 1 WHERE id = {dice.randint(1, ROWS)}", 50)
lab.canaries()
lab.measure("quiet", 5, counts=False)
lab.measure("one rate", 8, lambda: lab.trigger("UPDATE app.rates SET rate = 1.5 WHERE currency = 1"))
lab.trickle(lambda n, _: "UPDATE app.rates SET rate = rate + 0.0001", 1)
lab.measure("all rates each second", 25)
lab.finish()
