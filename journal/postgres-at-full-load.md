# PostgreSQL sources at 40,000 commits a second

## The question

`bench --postgres --hold` had a p99 of 1.5 and 2.4 s in two runs of `1f468dc9`, and 0.47 s in a third that made only 32,000 commits a second. The nodes took under 8 cores.
Which of the standby's replay, its sender, the hold and capture has the time? That needs the servers' wait events and each thread's time in the run queue during a full-size run,
and so one quiet machine of 32 cores on which profiles can be taken.

## Where the time goes

`scripts/postgres_lag.py --hold --drain --warm-up 7 --seconds 20`, on virtual machines of 32 AMD EPYC cores, half of them for the six servers. It reads the primary's flushed position every 5 ms and the standby's
every 20 ms, and gives each standby a second reader, `pg_recvlogical` into `/dev/null`. That reader is the limit: no consumer gets a change sooner. This is the busiest source in the one run of the old code
that had the machine to itself and made the rate, at 41,092 commits a second.

| ms since the primary's flush | median | 90% | 99% | worst |
| --- | --- | --- | --- | --- |
| the standby has received it | 0 | 7 | 27 | 80 |
| and replayed it | 2 | 11 | 41 | 80 |
| **the limit:** sent to the reader that only drains | 14 | 64 | 252 | 332 |
| **sent to Freshet** | **225** | **472** | **616** | **647** |
| a moment, from its readings until it is logged | 50 | | 621 | 717 |
| a step's gate, computing, applying, delivery | 1, 11, 5, 2 | | 14, 101, 25, 38 | |
| commit to subscriber | 319 | | 864 | 1,367 |

A moment takes hardly longer than the sender, so capture adds little. A hold took 29 ms at the median and 50 at worst, in a later run that timed it.

| cores, running + waiting for one | |
| --- | --- |
| the primaries' 768 sessions | 10.3 + 52.6. Of the active ones, 71% wait for `WALWrite`, and 3 to 9% for the hold. |
| WAL senders, six of them logical | 2.2 + 3.2. The busiest source's wait for log only a tenth of their time. |
| replay and WAL receivers | 0.5 + 1.9 |
| capture; controller; workers; stores; gateways | 1.6 + 1.6; 0.5 + 0.4; 2.6 + 2.4; 1.4 + 1.3; 2.5 + 3.3 |
| the driver | 3.7 + 5.9. Its loops were 110 to 290 ms late at p99, which counts as staleness, and makes every such run void. |

So the last commits are last because one process, the sender, has more work than the share of a core that it gets beside hundreds of sessions. Why was Freshet's so much slower than the other?

## The reader woke for every message

The reader pauses for 3 ms when it has caught up, but did not while a verdict was waiting. A sender that is behind always has a verdict waiting. So just then each of its messages had to wake the
reader and travel alone, which made it slower still. That is why one run was fine and the next, with a few more commits, was seconds behind.

| One sender decodes 100,000 one-row transactions; the reader pauses after each read for | the sender's µs a transaction, in two rounds on a busy machine |
| --- | --- |
| nothing | 20.1, 24.9 |
| 0.5 ms | 18.4, 9.7 |
| **1 ms** | 10.2, 9.6 |
| 3 ms | 17.3, 9.2 |
| 10 ms | 9.0 |
| 1 ms, with `TCP_QUICKACK` off | 9.3, 9.5 |

It now pauses for 1 ms while a verdict waits. Three alternating pairs of runs, with this and the new pace of holds:

| | commits a second | sent to Freshet: median, p99 | to the drain | freshness: median, p99, worst | the host took |
| --- | --- | --- | --- | --- | --- |
| before | 21,073 | 10, 76 | 10, 60 | 168, 474, 772 | 25% |
| after | 17,194 | 12, 58 | 12, 56 | 180, 419, 663 | more |
| before | 33,000 | 54, 663 | 13, 300 | 198, 822, 1,242 | 3% at the end |
| after | 35,746 | 21, 276 | 16, 181 | 149, 424, 789 | nothing |
| before | 41,092 | 225, 616 | 14, 252 | 319, 864, 1,367 | nothing |
| after | 37,006 | 15, 208 | 19, 214 | 116, 331, 484 | nothing |

The gain is the reader's: holds took about 29 ms, so their pace stayed near the old one. Freshet is now within 100 ms of the drain. **The target of 250 ms at p99 is missed**, and the drain alone has 180 to 250.
The second reader costs the standbys' cores 0.9, and one run of the old code without it had a p99 of 265 ms at 39,590 commits a second, with its sender just short of its limit.
No run after the change reached 40,000 commits a second, and three runs can't say whether that is chance.

## Wrong guesses

- That the hold was the cause. It sets the median, and not the seconds.
- That a borrowed machine would show it. Its host took 12 to 22% of the cores, so the servers made 24,000 to 28,000 commits a second, and no sender came near its limit. It did show that the hold's sequence stays
  armed throughout under such load, since some session always waits over 10 ms for a core between its write and its commit. That costs the primaries about 13%, and is not mended.

## The pace of holds

A view over 16 busy servers gets no moment by luck, so it advanced only with each hold: after a rest of 40 times the last, up to 300 ms, and then at the next tick. Holds now begin 100 ms apart, or further if they would take
over a tenth of the time (`moments.hold_percent`), and no longer wait for a tick. That made it likelier that an earlier attempt's second reading ends the hold, so a turn now waits for such attempts.
Skipping the lucky tries while they keep failing was not built: between holds there are only three to a tick.

| `testing/bugs/timed/view-over-sixteen-servers-is-slow.py`, 10,000 commits a second for 20 s, on the same machines | steps a second | freshness: median, p99, worst | a commit's p99 | named the hold after |
| --- | --- | --- | --- | --- |
| before, with one capture group; one run | 19.7 | 48, 145, 215 ms | 6.1 ms | not in 3 s |
| after, with four; three runs | 15.1, 15.9, 17.6 | 51 to 62, 143 to 157, 158 to 173 ms | 5.3 to 6.6 ms | 0.9, 3.0, 0.8 s |

So the target of 300 ms is met, but the old code met it too: on one quiet machine, with commits that take a millisecond to sync, reading twice still succeeds every so often. That is also why the view is slow to
name the hold, which it does after 700 ms without a moment. The new pace shows only where luck fails. In `MomentFinderTest`, with 2 ms each way, 16 sources get over 90 moments in 10 s. A network was not tried.

## Sparing the busiest source

A hold waits for the commits in progress, and the next may come only ten times as long afterwards. Both the wait and the trigger's cost are greatest on the busiest server. But [one source needs no hold](mysql-source.md#moments-without-a-hold):
read while the others are held, it is the instant. So a source with over half the transactions now takes that place. Among equals nobody does, since the others would be held for one more round trip and gain little.

| `scripts/postgres_lag.py --hold --warm-up 10 --seconds 20`, one run each | commits a second | a hold: median, p99 | freshness: median, p99, worst | the vCPUs waited for the host |
| --- | --- | --- | --- | --- |
| all three held | 26,152 | 44, 101 ms | 152, 325, 545 ms | 369 s |
| `shipments` spared | 37,530 | 19, 58 ms | 127, 300, 596 ms | 28 s |

The host took much of the first run's machine, so only the second counts: its hold of 19 ms compares with 29 in the quiet runs above. **The target is still missed.** The servers' sessions ran on 11.1 cores with 53 more waiting, and
their commits were 5 s behind. The driver's own loops were 159 ms late at p99, which counts as staleness. The rest is the 190 ms between holds, and the sender's 121 ms at p99.

Set aside: spacing holds by the share of all commits that they stop. It would bring the 190 ms to 100, but a held source would stand still for a fifth of the time, where the setting promises a tenth.

## Rests by the mean

Two more runs of 20 s on a quiet machine, close to `19c944d9d`, tried giving the standbys cores of their own. Both were void, since the driver was about 100 ms late at p99.

| | commits a second | a hold: median, p99 | sent to Freshet, p99 | freshness: median, p99, worst |
| --- | --- | --- | --- | --- |
| as it was | 41,600 | 18, 66 ms | 139 ms | 132, 312, 599 ms |
| the standbys on three of the servers' 16 cores | 40,413 | 14, 57 ms | 287 ms | 152, 432, 587 ms |

That was worse, and was dropped. But the holds showed something else. Each rest went by the last hold alone, so any hold of over 33 ms was followed by the longest, of 300 ms, and those gaps are the tail.
Rests now go by a moving mean of eight. In `HoldTurnsTest`, where every tenth hold takes 60 ms and the others 15, the longest gap falls from 315 ms to under 240, and holds take a tenth of the time.

**No real run has shown a gain.** The only one, at `fa0e235e7`, had a host that withheld 2.2 cores. The servers made 33,786 commits a second, and freshness was 151, 396 and 595 ms. No hold took over 33 ms, so it
could not have shown one. The driver was 133 ms late at p99. The target of 250 ms stays missed, on a machine that the servers and the driver crowd.

## Naming the hold sooner

The view said so after 0.8 to 3 s, for two reasons. The controller looked for news at once only when a single source had stalled, and a starved view's sources each go on. And it waited 700 ms, since a lagging standby also makes
the last joint moment old. Now it compares that moment with each source's own latest, which rules lag out, and speaks after 200 ms. `MomentFinderTest` has it within 300 ms of simulated time, and in one run over 16 real servers the first look at a new view had it. A view that luck still moves on is not told to get a hold.

## Groups of capture nodes

Each source always had a replicated group of its own, but all on three nodes. `--capture-groups` makes more threes. Readers know a source only by its name, so the name's hash chooses the group, and the number of
groups is fixed when the cluster is made. To add groups later would need a placement in the membership, ordered with `CREATE SOURCE` in the catalog. That was not built.
