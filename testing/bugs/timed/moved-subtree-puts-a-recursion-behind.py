"""Moving one folder of a big tree puts a recursive view 10 s behind, though none of its rows changes.

Promise 5.
Steps: a tree of a million folders, of which a view lists those that can be reached from the root. Move a folder near the root to
another parent, one level deeper. No row of the view changes.
Expected: the view is at most 2 s stale, and its neighbours 0.3 s.
Got: on 6 cores, 10 to 12 s, and 1.4 s for its neighbours.
Control: first, only leaves move.
"""

from canaries import Lab, scaled

ROWS = scaled(1_000_000)
lab = Lab()
lab.run("CREATE TABLE app.folders (id bigint PRIMARY KEY, parent bigint NOT NULL, bytes bigint NOT NULL)")
lab.load("app.folders", "i, i / 2, i * 613 % 9000", ROWS)
lab.views(
    hit="""WITH RECURSIVE seen (id) AS (SELECT id FROM app.folders WHERE parent = 0
        UNION SELECT f.id FROM app.folders f JOIN seen s ON f.parent = s.id) SELECT id FROM seen""",
    same="SELECT parent % 40 AS disk, sum(bytes) AS bytes FROM app.folders GROUP BY 1",
)
lab.trickle(
    lambda n, dice: (
        f"UPDATE app.folders SET parent = {dice.randint(1, ROWS // 2 - 1)} WHERE id = {dice.randint(ROWS // 2 + 1, ROWS - 1)}"
    ),
    30,
)
lab.canaries("id = 20")
lab.control("leaves move", 8)
for turn, parent in enumerate((3, 1), 1):
    move = f"UPDATE app.folders SET parent = {parent} WHERE id = 2"
    lab.measure(f"move {turn}", 10, lambda sql=move: lab.trigger(sql))
lab.finish()
