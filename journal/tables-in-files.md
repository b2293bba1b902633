# Tables in files, except on a primary

## The problem

Five nodes kept each table on the heap, and [only one of them searched it](where-the-memory-goes.md). A follower or a replica gets each change with its old row, so it only writes.
Voters and replicas were 9.9 of Lumen's 21.6 GB.

## The options

| option | why, or why not |
| --- | --- |
| A smaller budget for voters and replicas | It is what [the plan of 20 GB](memory-plan.md) does. But the budget also holds big transactions, and an `UPDATE` of a million rows that spills takes 24 s in place of 7. Not built. |
| The heap's pages as the files, rewritten with each checkpoint | Writing and loading are then plain copies. But every 30 MB of changes rewrites the table, which can't go on at 100 million rows, and it would be a second store beside RocksDB. Not built. |
| Primaries in files too | Another 1 GB for about 0.25 cores, on the one loop that limits the rate of commits. Not built. |
| **The budget stays as a ceiling. Below it, owners say which maps are only written and which are searched.** | `Residence`. No format changes, since any node could already have any map in files. |

A table moves when the tables have held over 16 MB for 5 s. The time matters as much as the size: a load or a busy topic then writes big files, and no more compaction than before.
Column indexes stay, since each change reads them.

A new primary serves from its files at once. Three threads copy the table into a new map, the changes that came meanwhile are added off the loop for as long as they get fewer, and the last 2,000 on it.

A move that isn't needed must not cost a node. So it waits for a disk with four times the room, and one that fails is only put off.

## What it gained

Full Lumen on a quiet 32-core machine, 25 s each, one run each, both with [the workers' change](memory-by-use.md). MiB, proportional:

| | voters | replicas | their cores | all page cache | load | fill | freshness p99 | commit p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on the heap | 6,062 | 3,778 | 2.67 | 10,848 | 26.5 s | 15.9 s | 80 ms | 26 ms |
| in files | 3,810 | 1,779 | 2.90 | 11,651 | 21.5 s | 16.1 s | 72 ms | 24 ms |

That is 4.2 GB for 0.2 cores, or 0.35 if the other roles' cores are taken as the measure of each run's host. The page cache hardly grows, since checkpoints no longer hold the tables.

**That run probably had no compaction in it.** In two later ones, of 100 and 30 s, voters and replicas took 3.5 and 3.3 cores, where those with tables on the heap took 2.7 and 2.9. So the price is nearer 0.6 cores.
Compacting 16 files at a time in place of 8 should save a quarter of that, and was not tried.

## Under faults

One run each, shortly before `167bb7056`, on a host that withheld under one core. No answer was wrong.

- `node-loss`: the worst freshness was 0.35 s for any node but a gateway, which cost 1.1 s and its own subscribers 2.9. That is [as before](../docs/figures.md).
- **The new primary of `shipments` fell behind for 3 s, and commits waited up to 1.5 s.** It has cold code as well as tables in files, and no run with tables on the heap was set beside it. If the files are the cause, more
  threads for the way back are the first thing to try.
- `three-failures`: all views were fresh 4.3 s after the last fault, where an earlier run on another host had 3.2.
