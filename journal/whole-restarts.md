# Telling a restart from a copy that was put back

**Problem.** A snapshot of a whole cluster is put back, and the cluster gives the erased positions to other commits. A subscriber that resumed after `a:2` ended with rows 1, 2, 4
for a view of 1, 3, 4. A sink did the same to its table, and stayed current: its digest matched, since the table was just as the sink had left it. That was not in the report, and
showed when we asked who else resumes from a frontier.

No node can tell. Every folder is consistent with every other, and the only witnesses of the erased history are the clients.

## Options

| Option | Verdict |
| --- | --- |
| Refuse every `AFTER` once the cluster has restarted | It can't work. A minute later the erased `a:2` and the new one are the same text. |
| Skip a random number of positions at each restart | Frontiers keep their form. But positions are promised to have no gaps (P5), and a PostgreSQL on the same snapshot would still repeat its own. Not built. |
| Label every frontier with the id of the run that showed it | It also catches DDL without a commit. But an idle view's frontier then changes at each restart (P127), two gateways can name one frontier differently, and each sink writes its progress again. Not built. |
| **Label a frontier with the run in which its positions were reached** | Chosen. The label is a function of the frontier and the catalog, so resuming stays one comparison, `shown(positions) == after`, which restores and dropped sources already use. |

## The design

A controller's leader whose voters have mostly restarted logs the end of an *era* as its first command: the sources' heads, and a new id. A frontier's label is the id of the first era whose heads
cover it. The first era is 0 and has no label, so a cluster that never restarted whole shows the frontiers that it always did.

- **Ids rise by a random step** below 2^26. A plain random id could fall, and clients compare frontiers entry by entry. Wall-clock microseconds would cost 16 digits on every line, in place of 8.
- **A gateway's saved catalog may lack the era.** The change also raises the names' version, which every later moment carries, so no gateway shows one before it has the era. A subscription checks its
  frontier again whenever the catalog changes before its first line.
- **The last 32 eras are kept.** An older frontier is refused once.

`PutBackSimulationTest` restarts, copies and puts back at random, and resumes from every frontier that was ever shown: each must give the view's rows, and only an erased one may be refused.

**The first version missed definitions.** A view that was defined anew in the erased history, while its sources were quiet, had a frontier that both histories have. We listed that as a corner,
and a second reader showed it on real processes within minutes. Labelling by the era of the definition would have refused every subscriber after an upgrade, which replaces all views, and would have missed a copy
of a running cluster, whose erased part is in the same era. Three rules close it:

- A view's label is at least the era in which it was *created*.
- The frontier at which a name got a new meaning has its label raised by one. The catalog knew those of replacements and swaps. That of a drop and a new `CREATE` was only in the store, which the simulation showed.
- An era's heads include the time.

`freshet.min_frontier` took no label at first, since `freshet.last_commit` had none. [Now it does](bugs/min-frontier-takes-other-commits-for-erased-ones.md).

**What it broke.** Both of our own clients took every entry for a source. The benchmark's `kill-all` never saw its subscribers resume, though the tests of restarts all passed. So the changelog has a step for such programs.
