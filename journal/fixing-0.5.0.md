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

None of it has been timed. From the designs:

| Fix | Cost |
| --- | --- |
| [Voters' tables on the heap](bugs/new-primary-has-its-tables-in-files.md) | About 2.5 GB at Lumen's size. |
| No timeout vouches for a restarted source | If most voters restart while a gateway is away, the source waits for an operator. Four simulations that did just that gained an `accept-loss` step, which must find no loss. In one it first came too early, and the test passed with its guarded logic off. |
| [Evidence of a client](evidence-of-a-client.md) | A round trip for a commit after a quiet second. |
| [Expiry's own time](expirys-own-time.md) | Expiry is late after a stop of every machine, until `accept-time`. |
| [MySQL's proof](mysql-proof.md) | Copies load the primary, and more events cost a snapshot. |
| [Kafka's evidence](kafka-evidence.md) | Requests to followers, and classes of Kafka's client that are not public, so a new client may need work. |

## What the second look found

Every group of fixes had new bugs, and some were worse than what they replaced. A sink took a lock's timeout for a missing cast and deleted its rows. A check for restored brokers stopped healthy compacted topics.
A copy of MySQL became quadratic. So a fix that nobody else has tried is only a guess.

One such loss stays. Since MySQL's tables are copied from the primary, a replica whose rows have drifted can leave out part of a later statement. 0.5.0 copied that replica's wrong rows from the start, so the change was kept.
The only sound fix that we see is to read the log on the primary too.

## Not tried by anybody but their authors

- The second round of fixes for Kafka, MySQL, sinks and plain views, which mend the finds above.
- The bounds on a step of expiry, and the commands' and agents' lists of voters.
- The repair of PostgreSQL tables at the raise, in its last form, and the concurrent `DETACH`.
- The fixes for rolled-back and uncommitted columns, and for rollups of whole rows. The tests of the last two were not seen to fail without their fixes, though their scripts were.
