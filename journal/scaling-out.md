# Scaling out: placement, exchange and hot keys

## The problem

A run had two ranges and one more for each 1.5 million rows, so 200 workers would have left most of them idle. Its
ranges exchanged in a full mesh, and all sent their output to range 0. Nothing moved work onto a worker that came back.

The dataflow alone shows what a range costs. This is one thread's time for all of Lumen's groups at scale 0.3, with no
network (`query/dataflow/benchmark Lumen 0.3 RANGES`; the second row with its step changed to 4,000 commits):

| µs a commit | 1 range | 8 | 40 | 50 | 200 |
| --- | --- | --- | --- | --- | --- |
| 1,000 commits a step | 16 | 33 | 66 | | |
| 4,000 commits a step | | 17 | | 39 | 103 |

So width is paid for in every step, and bigger steps buy it back. That gave two rules: split only as far as the load
needs, and where runs are wide, take fewer moments.

## More groups, or wider ones

Many small groups would bound a worker's peers by themselves. But each group reads and indexes the same tables again,
which [had already lost](group-size.md). We kept the groups, and didn't measure that again.

A grid needs a number of ranges that factors well, and every worker must get a range. Bruck's all-to-all takes any
number, and its links contain a tree for the steps and the output.

Lumen with 200 workers on one 32-core machine, one run each. Other work took a third to a half of that machine, and
not the same in each run, so only the workers' CPU time compares well.

| | commits a second | freshness p99, worst | workers, cores |
| --- | --- | --- | --- |
| base 8, standbys as wide as holders, scale 0.4 | 16,000 | 371, 526 ms | 17.9 |
| the same at full size | 26,000, and falling behind | 877, 1,325 ms | 13.5 |
| base 4, narrow standbys, fewer heartbeats, workers at low priority | 42,000, catching up | 625, 856 ms | 10.7 |
| the same, on a busier machine | 41,000, catching up | 1,510, 1,896 ms | 8.4 |
| base 8 again, on a busier one still | 23,000, and falling behind | 2,265, 2,668 ms | 8.8 |

Only 27 to 39% of a worker's time was in its dataflow. The rest was messages, at about 120 µs each: with 200 JVMs on 32
cores nearly every message wakes a thread whose caches are cold.

On 40 real machines, base 4 with steps taking at most 60% of the interval gave a median of about 160 ms. Base 8 with 90%
gave 119 ms, and a p99 of 261 ms. There a step is bound by its round trips. The defaults are 8 and 85%.

### Wrong guesses

- **Fewer messages would be cheaper.** Base 4 sends 9 messages a stage where base 8 sends 14, but a range cost 45 ms a
  second either way, because each hop is another wake-up. The saving came from having fewer standby ranges.
- **A saturated machine slows everything alike.** Commits fell 48 s behind while views stayed under 1.4 s. Each node runs in a
  session of its own, and Linux shared the processors by session, so a gateway got what one of 200 workers got.
- **Only small steps need the replica's index of changes.** Big ones went to other threads, where each range's stream went
  through all of them. A wide run then took 16 s to catch up after a stall. Now they share the index and the disk's
  pages. The catching up has not been timed since.

## When to move

A move costs a fill, so each reason has a patience, and a split (over 0.6 cores) is far from a merge. Spare workers are
shared out by rows and views, not by measured CPU. A wide run's CPU time is mostly that of being wide, so measuring it
would only confirm the present shares.

Each group has a primary run, which takes its leases back. Without that, after a few failovers some workers would hold
only standbys, and the weights that placement counts on would be those of the wrong runs.

The first rule for an idle worker let only the group that was short of its share grow. That group's standby could be on
the very machine that had come back, and then nothing moved. Any primary may now go a quarter over its share.

## Hot keys

Copying a join's small side already spread Lumen's hot carrier. `bench-scale-out` joins two big tables, where it can't.
With the key unknown, the busiest of 16 workers used 3.6 times the mean CPU, and 16 were 2.4 times as fast as 2.

Splitting each side with filters and joining twice would double the operators. Instead the two exchanges treat a few
hashes differently, which costs one lookup a row. The keys come from sampling, and the run is rebuilt with them.

- Spreading only keys with a fifth of a range's share left the busiest at 1.43 times the mean. A few smaller keys that
  fall together are enough. The bar is now 1/n² of the changes, for n ranges.
- One run never spread its key. The bar was 0.3 cores in every second of ten, and the load was uneven. CPU time is now
  smoothed, and compared with the other ranges'.

Neither change moved the result: 4.2 times before and after, with the busiest at 1.43 and then 1.53 times the mean. So
the keys that are left are probably not the limit. It still needs a profile on a quiet machine.

## The simulated costs

The simulator counts each node's messages, bytes, timers and links, and times its code. `Costs` adds the rest, from the
fourth run in the table above, where `ss` gave each socket's packets and bytes.

| | measured |
| --- | --- |
| a message or a timer | 22 µs: all of a gateway's 1.32 cores over its 60,400 packets a second |
| a worker's message | 120 µs: the workers' time outside their dataflows, over their 42,000 packets a second |
| a worker's rows | its ranges' shares of 33 µs a commit, standbys in full, and 56 bytes for each µs |
| the busiest source voter, store voter and gateway | 0.35, 0.19 and 1.32 cores, with their packets and bytes |
| a replica | 0.09 cores, and 0.0008 for each stream |

Steps and heartbeats are thus counted twice for sources, stores and gateways, which errs on the safe side.
[Another entry](runs-at-scale.md) has the curves. These bent, and were changed:

| at 4,000 workers | before | now |
| --- | --- | --- |
| messages between the leader and the workers | 66,000 a second, by their periods | about 4,000: they slow down with the number of workers |
| the leader's reconciling | 6,000 views and 5,000 ranges, 20 times a second | less often, the bigger the cluster |
| the console's heartbeats | one a second from every node, 0.28 cores on each voter | at most 1,000 a second in all |
| a replica's streams | 300 with two replicas | more replicas |

The leader still goes from 0.35 cores at 10 machines to 0.62 at 1,000. Relaying workers' reports through one worker on each
machine would cut its links, and is not built.

The stores' curve is flat in machines but not in groups, because views are dealt to shards by name, and so every run talks
to every shard. Keeping a group's views on few shards would mend that, and is not built.

The first run at 4,000 workers showed 2.9 s of lag. That was the simulator, which spaced all events a microsecond apart.
