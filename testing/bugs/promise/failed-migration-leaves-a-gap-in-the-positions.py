"""A transaction that creates and fills a table, and then fails, uses up a position that no commit has.

Promise: "A source numbers its commits 1, 2, 3 with no gaps" (P5), and it "gives no position to a transaction that changed nothing"
    (P138). A reader of freshet.changes can't tell such a gap from a commit that it has lost.
Steps: with no fault, two sessions on two gateways run the same migration at once, twenty times: CREATE TABLE, and INSERT into it. One
    of each pair fails. In the control the second begins once the first has committed, and fails too.
Expected: the positions in freshet.changes have no gap, as in the control.
Got: a position is missing for most of the pairs. The same happens when the controller is lost during the commit, and the client is
    told "Nothing was committed".
Cause (read): a new table's rows are committed at its source, under a tentative definition and at the next position, before the catalog
    is asked. If the catalog refuses, the table is freed and its rows are hidden, but the position stays used.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
sessions = cluster.connect(1), cluster.connect(2)
db = sessions[0]
db.execute("CREATE TABLE a.marks (id int PRIMARY KEY)")


def gaps_after(names, mapper):
    for n in names:
        migration = f"CREATE TABLE a.t{n} (id int PRIMARY KEY); INSERT INTO a.t{n} VALUES (1)"
        outcomes = list(mapper(lambda session, migration=migration: attempt(session, migration), sessions))
        assert outcomes.count([]) == 1, outcomes
    db.execute(f"INSERT INTO a.marks VALUES ({names[0]})")
    last = db.info.parameter_status("freshet.last_commit")
    db.execute(f"SET freshet.min_frontier = '{last}'")
    head = int(last.split(":")[1])
    shown = {at for (at,) in db.execute(f"SELECT position FROM freshet.changes('a', 0, {head})")}
    return sorted(set(range(1, head + 1)) - shown), head


assert not (control := gaps_after(range(20), map)[0]), f"the control lacks {control}"
missing, head = gaps_after(range(20, 40), ThreadPoolExecutor(2).map)
verdict(not missing, f"42 commits took {head} positions, and freshet.changes lacks {missing}")
