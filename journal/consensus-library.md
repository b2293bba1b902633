# The consensus library

Sources, store shards and the controller all need a replicated log. It has to fail over within a second, cost little
when 15 or more voters share a machine, hold states of gigabytes, survive a voter that returns with an old disk, and run
in a one-thread simulation.

## The candidates

Measured before any of Freshet was written: three processes on 8 shared cores, 20,000 transactions of 200 bytes a second
made inside the leader, a sync for each entry.

| | MicroRaft 0.9 | Ratis 3.3.0 | SOFAJRaft 1.4.1 | Aeron 1.49.3 |
| --- | --- | --- | --- | --- |
| Median and p99, ms | 0.7, 1.2 | 1.3, 10.8 | 1.1, 1.9 | 1.6, 6.9 |
| Cores | 1.2 | 1.8 | 1.7 | 3.7 |
| `kill -9` to the next commit, worst of five, ms | 711 | 773 | 530 | 1,020 |
| Idle follower: share of a core, MB | 0.6%, 63 | 2%, 162 | 7%, 181 | 12%, 140 |
| Runs in our simulation | yes | no | no | not tried |

We chose MicroRaft, the lightest and the only one shown to run deterministically. We found no production user of it, so
the simulation has to do the proving.

## What it cost

We expected to write a transport and a log store. MicroRaft now does elections, log matching and the commit rule, and
little else. `RaftEngine` calls into its `impl` package, so an upgrade needs care.

| MicroRaft | what we do |
| --- | --- |
| Blocks in `flush`. | It returns at once. Replies wait for the sync, and the leader counts itself when its own ends. |
| Sends no heartbeat while an append is unanswered, and confirms reads through appends. A slow disk would cause elections and delay every read. | Pulses of our own, echoed from memory. Syncs of 2 s now cause no election. |
| Counts timeouts in whole seconds. | A clock that runs 20 times fast, and skips the process's own stalls. |
| Never lowers a follower's match index, and steps back one entry a round trip. | A refusal carries the follower's commit index, and we move the leader's pointer there. The plan had been to transfer the lead, which took 1 to 1.5 s for 5,000 entries. |
| Takes snapshots in the heap, on its thread, at the same index on every node. | Its snapshots are empty. We write checkpoints in the background at staggered times, and stop the engine to fetch one. |
| Bounds its log by count, not bytes. | Old entries' payloads are emptied. Calling `takeSnapshot` early looked simpler, but two snapshots close together move the head of its ring back over freed slots. |
| Does the same when restored just short of a snapshot index. | Each engine picks a snapshot interval for which that can't happen. Without this, 7 of 1,000 seeds hit a null. |
| Ignores the term in a refused pre-vote. | We adopt it. See below. |
| Stands for election right after voting for another. | Pre-votes are held back for one election's length. |
| Swallows exceptions. | It calls none of the state machine's code, and tests fail on any error that it logs. |

## Old and empty disks

With MicroRaft and with Ratis, a wiped voter and a lagging one elected a leader and lost 1,000 of 1,500 acknowledged
transactions. "Vote once caught up, or once all members are reachable" diverged in 1,249 of 2,000 simulated runs, and
without its second clause 1,993 stalled. The rule in [the manual](../docs/internals/replication.md#coming-back) passed
all 2,000.

It still had a hole, which 6,000 seeds of the group alone missed and the whole-cluster simulation found. One voter ran
up its term in failed elections and then lost its log to a flipped bit. The only voter with the data had a lower term,
so its pre-votes were refused, and the rule kept the others from standing and so from telling it their term. Nothing was
lost, but nobody was ever elected. `BadDiskTest` now scripts that case.

## Does the simulation notice?

Each rule was broken in turn, for 1,000 seeds of 30 simulated seconds.

| broken | seeds that failed |
| --- | --- |
| A returning voter backs any candidate | 207 |
| Followers answer before their sync | 87 |
| Reads pass without a quorum | 54 |
| The leader counts itself before its sync | 25 |
| A returning voter doesn't take the highest term | 0 |

The last needs a deposed leader that has not yet stepped down, so it got a scripted test, which does fail.

## The failure timeout

It began at 500 ms, which gave gaps of 532 to 647 ms after a `SIGSTOP` of one group's leader. That looked like room
enough, but in a whole cluster writers waited up to 1.7 s: the new leader met their backlog with cold code, and stalled
for long enough to be suspected itself. The source now takes the backlog in slices. Here the timeout became 350 ms (gaps
of 382 to 462 ms), and a leader that has just won gets 500 ms more. We have no clean count of what the shorter timeout
costs in needless elections on an overloaded machine.

## Pacing and TLS

`GroupBenchmark` at 20,000 commands a second from a separate client, three alternating runs each. The machine's load
average was 32 to 65 on 32 cores, so the tails say little.

| least time between entries | median, ms | p99, ms | cores |
| --- | --- | --- | --- |
| none | 1.9, 1.2, 1.2 | 14.4, 3.1, 5.9 | 1.14, 1.64, 1.50 |
| 1 ms | 3.9, 1.7, 1.7 | 20.4, 6.1, 8.5 | 0.98, 1.40, 1.27 |
| 3 ms | 3.6, 3.3, 2.9 | 22.6, 9.0, 11.1 | 0.89, 1.01, 0.75 |
| 1 ms, with TLS | 1.9, 1.5, 1.8 | 8.7, 5.8, 7.5 | 1.33, 1.33, 1.39 |

The default is 1 ms: it saves about 15% of the CPU for half a millisecond, and 3 ms would use too much of the 10 ms that
a commit may take. The cost of TLS was lost in the noise.
