# Computing before the commit

All work on a transaction began at its commit, so freshness grew with its size: 2.4 to 4.5 s for a million rows at full load, and 56 s for ten million. A throwaway trial had shown that a second run can take the pieces
early and end in the real state. This is how that became [shadows](../docs/internals/big-transactions.md). The source's and the stores' halves have entries of their own.

## Which run is the shadow

| option | for | against |
| --- | --- | --- |
| The standby turns into one, and a spare is started from its checkpoint after 5 s. This was the trial's plan. | No state is loaded, and short transactions need no more memory. | The group has no standby meanwhile. An abort or a dead holder means a restart from the checkpoint, which at full size took 0.4 to 2.7 s to load. The planner, the lender and the succession would each need to know of a run that changes its nature twice. |
| **A new run beside the standby, from its checkpoint** | The standby stays one. An abort is a stop. It is the planner's one way to change anything: start a run beside the old, and stop the old. The planner needed no change, since a shadow is in no group until it has the seal. | Half as much state again, at once. 1.5 to 3 s pass before the first piece. The load falls on a JVM that also has holders. |
| A new run on a worker that stands by | Its collector would stop no holder. | Not tried. The checkpoint would cross a link, the code would be cold, and the memory plan allows two workers at work on a machine. |

With the second, the first run of the whole-cluster simulation switched 87 forks in 8 seeds under faults, and the first run on real processes was right.

## Smaller choices

- **Pieces are read by a call of their own**, and not where they lie in a range of positions. In a source with no other commits no position moves, and the shadow would never have got them.
  A piece may be taken later than it lies, never earlier, so key ranges need not agree on them.
- **The dataflow needed no change.** Of its input it assumes only that primary keys are unique between steps, and a row's old and new forms share a piece.
- **A shadow that has the seal is placed again** without its mark. Otherwise a new leader would take a holder whose worker is silent for a shadow, and stop it.
- **The old holder reports that it is catching up.** While it said that it was ready, the controller would have handed the leases back to it after 15 s, in the middle of its big step, and would have asked it for the next transaction's checkpoint.
- **A seal is released only once it is logged**, since a release is final and a group may lack a holder for a moment.

## What the simulation found

| seen as | cause | fix |
| --- | --- | --- |
| The holder published the seal first, in seeds with a tiny pushed log | Its stop looked for the seal among entries that had been dropped. | The last seals are remembered apart. We first blamed a merge of groups that happened to be in the same log, and kept the fix for that too: a successor gets no leases while its predecessor has a shadow. |
| A switch came 500 ms late | The shadow waited for the holder to publish a reader's moment. That had the frontier of the one before, and holders leap over such. | It waits for the first version with that frontier. |
| 3 of 1,000 seeds never switched: "its rows differ" | An old bug. A checkpoint took its digests when the *first* part of a streamed step was published. Before shadows that cost only a rare rebuild. | It waits for the last part. |

No seed gave a wrong answer. Each 250 deal about 780 faults at the eight steps, and switch about 2,350 forks.

## Midnight

The same shadow with its clock set ahead, and the first moment past that time for a seal. It took no change to the stores. Asking every slice for its surges would cost up to 30 ms each, so one stands for all.
The next surge is not always the one to prepare: in the bug's script a tenth of the rows expire 5 s before the rest, and a shadow that started only then would be late.

## At full size

Lumen at full load on a quiet machine of 32 cores, a million rows, one run each. The first shadows had every core, and loaded all slices at once.

| | acknowledged, s | worst freshness, ms | | |
| --- | --- | --- | --- | --- |
| | **before** | **before** | **first shadows: acknowledged** | **freshness until then, and after** |
| `COPY` | 5.0 | 4,529 | 19.8, on a busy host | 3,464 and 907 |
| `UPDATE` | 6.7 | 2,536 | 11.7 | 754 and 930 |
| `DELETE` | 4.7 | 2,430 | 9.5 | 766 and 1,283 |

So the stall had become a slowdown of everything while the shadows work.

### A question for a whole machine

Is that the shadows' threads taking every core, the collector of the JVM that they share with holders, or the stores? It needs every node's log and a profile of the same seconds.

The machine that we got had 3 to 12 of its 32 cores withheld by its host, so its times say little: the `COPY` took 26 s. Its logs showed two things.

- **Loading the checkpoints stops the workers.** Each takes in 0.7 GB in a second, all of which survives. One worker's collector paused it for 1.3 s of 2.1, up to 422 ms at a time, and that was the run's worst freshness.
- **Niceness ranks threads only inside one node.** While shadows computed, 13 of the workers' threads and 9 of the gateways' waited for a core. With 5 such threads a worker in place of 32, the `COPY` took 28 s, the `UPDATE` 45 s in place of 86, and
  its worst freshness 0.9 s in place of 2.1. The host withheld less during that `UPDATE`, so this is only a hint.

### Fewer threads, and one slice at a time

Work that nobody waits for now gets a fifth of the cores in each worker, a shadow loads its slices one by one with rests between, and the old holder waits a second after the switch. The three were measured only together, one run each.

| | acknowledged, s | freshness until then, and after, ms | worst read, ms | ten statements beside it, ms |
| --- | --- | --- | --- | --- |
| `COPY`, on a busy host both times | 19.8, then 20.5 | 3,464 and 907, then 901 and 1,296 | 583, then 875 | 737, then 1,035 |
| `UPDATE` | 11.7, then 12.3 | 754 and 930, then 778 and 920 | 696, then 482 | 903, then 610 |

The worst stall, at the load, is gone. The rest has hardly moved, so our guess that threads were the main cause is not borne out. The aim of 500 ms is missed about twofold.

In that `UPDATE` the shadows had their first pieces after 1.2 to 2.6 s, read the last after 3.9 to 5.7, and read the seal after 7.7 to 8.0. From there the switch took 50 to 170 ms. Half the views reached their subscribers 241 ms after the answer, and the last 747.

**Midnight missed on real processes**, though it switches in the simulation. In one run of the bug's script on 6 cores, the neighbours stayed under 0.3 s, but the view of 2 million rows was 3.3 s behind, and its holder gave it up for its size.
We don't know whether it had a shadow. The suspect is the smaller surge 5 s earlier: a holder gives up a view with that much output, and a view that has left its group leaves the fork too.

Not run with shadows: ten million rows, kills at full size, the steady figures and `three-failures`. The limit on threads also applies to standbys and to moving state to files, so those runs matter.

Now, while a run waits for a midnight, it gives up no view for its output, and its shadow's joins have no limit of rows. **That may have made it worse.** The one run since, on a machine at a load of 150, stopped at the smaller surge: the big view and its neighbour on the same table were both 8.6 s behind, waiting for the stores, and the others under 0.8 s.
The shadow may still have been storing its 2 million rows, behind which the holder's 200,000 would queue, with the neighbour no longer spared. It needs a quiet run.

A standby no longer lingers after a burst, which has not been timed on a quiet machine. The announcements stay. Steps that nobody prepared still need them: a followed database's, a backlog, a fan-out, and `freshet.prepare = off`.
