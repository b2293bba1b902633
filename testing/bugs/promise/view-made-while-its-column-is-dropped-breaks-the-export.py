"""A view that is made while a column is being dropped can still name it, after which the export fails.

Promise: "a column that a view names can't be removed without CASCADE" (P160), and an export makes the same definitions again (P107).
Steps: at the same time, one gateway makes a view whose unused subquery names a column, and another drops that column. That is tried until
    both succeed. Then the outer table drops its column of that name. In the control, the two statements come one after the other.
Expected: one of the two is refused, as in the control, and the export works.
Got: both succeed, and from then on every export fails.
Cause (read): Mentions is asked by the statement's gateway, against its own copy of the catalog. The controller checks only what plans need.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3000)
one, two = cluster.connect(1), cluster.connect(2)


def both_succeed(n, threads):
    one.execute(f"CREATE TABLE s.u{n} (id int PRIMARY KEY, c boolean); CREATE TABLE s.t{n} (id int PRIMARY KEY, c int)")
    two.execute(f"TABLE s.u{n}")
    view = f"""CREATE MATERIALIZED VIEW v{n} AS SELECT t.id FROM s.t{n} t
        WHERE t.id BETWEEN (SELECT max(u.id) FROM s.u{n} u WHERE u.c BETWEEN false AND u.c) AND NULL"""
    with ThreadPoolExecutor(threads) as pool:
        answers = list(pool.map(attempt, [one, two], [view, f"ALTER TABLE s.u{n} DROP c"]))
    if answers == [[], []]:
        attempt(one, f"ALTER TABLE s.t{n} DROP c")
    return answers == [[], []]


assert not both_succeed(0, threads=1) and cluster.freshet("export"), "the control dropped the column"
race = next((n for n in range(1, 61) if both_succeed(n, threads=2)), None)
export = cluster.freshet("export", check=False)
verdict(
    not race and not export.returncode,
    f"both succeeded in race {race}, and the export: {export.stderr.strip() or 'worked'}",
)
