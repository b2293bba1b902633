# What 0.5.1 fixed, and what it left

**Problem.** Models that tested 0.5.0 as its users left 134 scripts that show bugs. The core held under faults. The losses and wrong answers were in what surrounds it: sessions, connectors, sinks, clocks and backups.

**Decision.** Losses and leaks first, then the wrong answers of plain use. Each bug's script was copied in before its fix, and each group of fixes was then given to a model that had written none of it.
Crashes, stalls and speed came last, and most of those are still in the [known issues](../README.md#known-issues).

## Cluster version 8, and the end of 6

Several fixes need a new record or a new meaning, so the version went up once, at the start. A release speaks two versions, so all that only version 6 needed was deleted.

| Option for a cluster that 0.5.0 still runs at version 6 | Verdict |
| --- | --- |
| Speak three versions | It keeps every branch of version 6, and bugs that can't be mended there. |
| **Refuse it while it runs, and convert its folders after a stop** | Chosen. It is the path of [version 5](dropping-version-5.md). Raising it with 0.5.0's command first avoids the stop. |

**A mistake.** Deleting the cases of version 6, and moving tables to the heap, took more from three tests than those changes called for. A model that checked the replaced tests found that, and they were restored.

## What the fixes cost

Steady Lumen at `81765ca2` took turns with 0.5.0 on a quiet machine, in six valid runs of 30 s. It took 12.2, 11.9 and 12.0 cores against 12.0, 12.2 and 11.5. Freshness had a p99 of 77, 72 and 71 ms against 74, 79 and 71,
and commits 27, 25 and 22 against 27, 33 and 25. So only the memory shows. The other costs are from the designs, and were not timed:

| Fix | Cost |
| --- | --- |
| [Voters' tables on the heap](bugs/new-primary-has-its-tables-in-files.md) | 1.6 GB at Lumen's size, by the medians. We had expected 2.5. |
| No timeout vouches for a restarted source | If most voters restart while a gateway is away, the source waits for an operator. Four simulations that did just that gained an `accept-loss` step, which must find no loss. In one it first came too early, and the test passed with its guarded logic off. |
| [Evidence of a client](evidence-of-a-client.md) | A round trip for a commit after a quiet second. |
| [Expiry's own time](expirys-own-time.md) | Expiry is late after a stop of every machine, until `accept-time`. |
| [MySQL's proof](mysql-proof.md) | Copies load the primary, and more events cost a snapshot. |
| [Kafka's evidence](kafka-evidence.md) | Requests to followers, and classes of Kafka's client that are not public, so a new client may need work. |

## What the second look found

Every group of fixes had new bugs, and some were worse than what they replaced. A sink took a lock's timeout for a missing cast and deleted its rows. A check for restored brokers stopped healthy compacted topics.
A copy of MySQL became quadratic. So a fix that nobody else has tried is only a guess.

One such loss stayed for a time: a MySQL replica that had drifted left out part of a statement. [The log is now read on the primary](mysql-proof.md#only-the-primarys-log).

The later looks went the same way. Four models found 20 more bugs in and around the next fixes and the work on speed, about half of them new. The worst new ones were a sink that deadlocked with users' inserts,
and workers that ended when a topic's rows expired. CI found [a third](bugs/swap-overflows-the-stack.md), in a change that had landed before the simulations were run on it.

## Not tried by anybody but their authors

- The last fixes for MySQL's crashes and `SET` keys (`77ff0e85`), and for Kafka topics that join a source (`c9d597af`).
- Kafka with restored brokers, unclean elections, Avro or producers from before 4.0, since those were last changed.
- Room in the heap, placement, the handing over of leases, the starting of nodes a few at a time, and paced recalls. Most were only read.
- Live queries under steady lag, which by the code now get fewer updates, and MySQL's updates as patches.
- `AFTER` with a labelled `freshet.last_commit`, the JavaScript package with one, and the rows that a sink keeps when it undoes them.
