"""A one-off query with a window function kills the gateway.

Promise 7: no client or data makes a node die of memory. docs/reference/limits.md gives such a query an eighth of the heap, and then 54000.

Steps: 200,000 short rows and one of 15 kB. Show that row's value beside every row, with first_value.
Expected: the answer, or 54000.
Got: the window's results for the whole partition are built at once and counted nowhere, and the gateway dies of OutOfMemoryError.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
db.execute(
    "INSERT INTO a.t SELECT i, CASE WHEN i = 1 THEN repeat('x', 15000) ELSE 'y' END FROM generate_series(1, 200000) i"
)
db.execute("SET statement_timeout = '120s'")
answer = attempt(
    db, "SELECT max(length(first)) FROM (SELECT first_value(note) OVER (ORDER BY id) AS first FROM a.t) notes"
)
dead = until(lambda: cluster.logs_with("OutOfMemoryError"), 2)
verdict(not dead, f"out of memory: {dead or 'no node'}; the query got {answer}")
