# Pipelines, and the highest rate

**The problem.** A session ran its transactions one round trip after another, so it committed 560 a second however many it had sent ahead. At ten times Lumen, the clients' packets are the first limit,
and only pipelines can cut them. But order within a session must survive a retry, a cancel, the lane and a failover.

## How they travel

| Option | |
| --- | --- |
| Each its own request, several under way | Any one can be parked, sent to the lane or taken back, and the next would overtake it. Every waiting place of the primary would have to know of chains. |
| One request, all or nothing | An error in one would undo the others, which PostgreSQL doesn't. |
| One request that goes on past errors | Receipts would have to keep errors, and a transaction that must wait would still split it. |
| **One request, of which the primary commits as many as it can at once** | Chosen. Only the first can wait or fail, by the paths that there were. The rest is sent again. |

An error in the middle costs two round trips, and the gateway then sends fewer together. One receipt for each log entry covers all of a request's commits so far. We first meant to force a pipeline into one entry,
but a full batch or a new definition can end an entry at any point.

Two things around it had to change. The short path was tried only by a sleeping session, so one Parse sent all that followed the long way. And a backlog of 4 KB makes a commit probe its client first. That was counted with 64 bytes
of overhead a message, which ten of Lumen's commits reach. It now goes by their size on the wire.

Not built: `BEGIN` and `COMMIT`, or `RETURNING`, inside such a pipeline. Those run one at a time.

## Figures

Each is one run of `a8296598` on 32 virtual EPYC cores and 128 GB.

| One session, by `bench-routes` | commits a second |
| --- | --- |
| No pipeline | 540 |
| Pipelines of 10, each sent when the last is answered | 4,000 |
| Pipelines of 50 | 15,500 |

Those times include the login. Six drivers against stubs, with pipelines of ten, sent 599,600 a second in all, were 0.7 ms late at p99, and used 0.37 of their busiest loop. That was at scale 1, and
[the runs that missed](independent-drivers.md) were at 2.5 with no pipelines, so we can't say which change did it.

**160,000 commits a second were missed.** Offered that in pipelines of ten, full Lumen took 146,000, and its backlog grew. Views stayed within 0.84 s, and no answer was wrong. The run is void, since the driver was 105 ms late.
The `shipments` primary is no longer the limit: its loop ran 58% of the time, and waited for messages 13%. The machine is. The nodes took 21 cores, 8 of them in workers, and the driver 4.
On average 28 of their threads waited for a core, and 2.8 of the sources' for the disk, which took 439 MB a second. No rate between 100,000 and this was tried, nor the highest without pipelines.

## What a profile showed

A machine of 64 GB, whose host withheld five cores, took only 77,000. Its profile is still of use:

- The primary spent 14 µs on a commit, and **a third of that in RocksDB**, since its table didn't fit the heap. A pipeline names its keys in advance, so other threads could read them ahead.
- The driver held the lock of its traffic for 6 µs a commit, mostly drawing rows until one has the right status. So one driver can't go far past 170,000 a second there.
- Once commits wait over half a second, probing their clients takes 28% of a gateway's loops for commits.

## A commit's median

The aim was 6 ms, from 10 to 11. **It was missed, and the defaults are unchanged.** At 40,000 a second, one run each:

| | commit p50 | p99 | sources' cores |
| --- | --- | --- | --- |
| The defaults, three runs of an earlier build in another sitting | 10 to 11 ms | 24 to 35 | 1.7 |
| `source.batch_micros=1000` | 8.7 | 52 | 2.7 |
| The same, and a tick of 1 ms at the gateways | 8.5 | 47 | 2.6 |

A core for 2 ms, with no better tail, is not worth it. We had guessed that the ticks were most of the wait, but halving the gateway's gained nothing. A loop with many commits under way spaces its turns by 1.5 ms anyway,
and it is filled to 85% before another is used. [Six shared loops](commit-loops.md) once gave 5 ms, on more cores. So try two or three loops for commits next, with less spacing.
