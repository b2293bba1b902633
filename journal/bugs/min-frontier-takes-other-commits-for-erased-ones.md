# After a whole cluster was put back, other commits satisfied an erased position

**How it showed.** A model trying suspected bugs kept a `freshet.last_commit`, put back an older copy of the cluster's folder, and committed again. A read under that `freshet.min_frontier` lacked its row.

**Cause.** `a:2` was the same text in both histories, so no check of it could tell them apart.

**Fix.** A source that restarts with a gateway that can't vouch for it logs the end of a *life* at its head, and draws an id for the next. The id comes ahead of each answer, and follows the position in `freshet.last_commit`.
Gateways get the list of lives with the answer to each testimony, so a good position costs no call. Before it refuses one, a gateway waits for an answer that is later than the request.
A view's frontier is checked against its era likewise, and a position that a source has skipped after a loss is refused too.

| Option | Why not |
| --- | --- |
| The era's label on commits too | An era ends at its last moment, and not at its last commit, and a gateway takes commits before it hears of a new one. Good positions would be refused after every power cut. |
| Skipping positions at every whole restart | Positions have no gaps, and readers of `freshet.changes` rely on that. |
| The bookmark on every commit | Exact for commits, but it changes every `freshet.last_commit` of every cluster, which programs take apart. A dozen of our own scripts do. Views' frontiers would still have had no label before the first restart. |
| Refusing a position with no label once the first life is over | It closes what is left, below. But the quickstart, the checker and our trials of power cuts all write positions by hand, and would be refused for good after one restart. |

Only the chosen one was built.

**What no node can tell.** Take a cluster that has never restarted, at `a:1`.

1. Its power is cut. It restarts, and commits `a:2`. A client that has read that number in `freshet.sources` sends `a:2`.
2. Its disk is copied. It commits `a:2`, and gives a client that text. The copy is put back, and commits another `a:2`. The client sends its text.

Disks and messages are the same, and the first read must be answered. [`min-frontier-takes-a-bare-position-for-its-own`](../../testing/bugs/assumed/min-frontier-takes-a-bare-position-for-its-own.py) shows the second.
A copy of a stopped cluster has no such gap, nor has any copy after one restart.

**Tests.** `PutBackSimulationTest.onlyAnErasedMinFrontierIsRefused`, and [`min-frontier-takes-other-commits-for-erased-ones`](../../testing/bugs/wrong/min-frontier-takes-other-commits-for-erased-ones.py).

**Cost.** Cluster version 8. After such a restart `freshet.last_commit` has a second entry, and each answer some bytes more. A gateway that has just started accepts a labelled position only once it has heard from that source.
