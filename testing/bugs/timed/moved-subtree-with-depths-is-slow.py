"""Moving one folder of a big tree puts a recursive view of the folders' depths many seconds behind.

Promise 5.
Steps: a tree of a million folders, which a view counts by depth with UNION. Move a folder near the root one level deeper.
Expected: the view is at most 2 s stale, and its neighbours 0.3 s.
Got: half of the recursion's rows change, which takes 5 to 10 s of one core.
"""

from canaries import Lab, scaled

ROWS = scaled(1_000_000)
lab = Lab()
lab.run("CREATE TABLE app.folders (id bigint PRIMARY KEY, parent bigint NOT NULL, bytes bigint NOT NULL)")
lab.load("app.folders", "i, i / 2, i * 613 % 9000", ROWS)
lab.views(
    hit="""WITH RECURSIVE seen (id, depth) AS (SELECT id, 0 FROM app.folders WHERE parent = 0
        UNION SELECT f.id, depth + 1 FROM app.folders f JOIN seen s ON f.parent = s.id)
        SELECT depth, count(*) AS n FROM seen GROUP BY depth""",
    same="SELECT parent % 40 AS disk, sum(bytes) AS bytes FROM app.folders GROUP BY 1",
)
lab.trickle(lambda n, dice: f"UPDATE app.folders SET bytes = bytes + 1 WHERE id = {dice.randint(1, ROWS)}", 30)
lab.canaries()
lab.control("no folder moves", 5)
lab.measure("move", 10, lambda: lab.trigger("UPDATE app.folders SET parent = 3 WHERE id = 2"))
lab.finish()
