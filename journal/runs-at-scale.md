# Runs at scale

These are the measured and simulated runs behind [the advice on sizing](../docs/operations/sizing.md). [The manual](../docs/figures.md) has the current figures.

## On real machines

Each row is one run of `freshet bench --on` with `--relays`, at 40,000 commits a second and 12,000 subscribers for each copy of Lumen. Settings were the defaults, links used TLS,
and clients chose gateways at random. The machines were virtual, with AMD EPYC cores and 4 GB a core. Their traffic goes through tunnels that carry about 200,000 packets a second
for a machine, and some lost 30 to 50% of their time to other guests. The builds lie between `7b8193f6` and `dd5e2441`. **Figures in bold miss their goal.**

| run | machines, without the drivers' | freshness p50, p99, worst (ms) | also |
| --- | --- | --- | --- |
| One copy | 3 of 8 cores, and 3 gateways of 4 | 46, **152**, 346 | 9.9 cores. The driver was the limit: its relays' round trip had a p99 of 105 ms. |
| 200 workers on six machines, 90 s | 12 of 8 cores | 66, **150**, 392 | Workers used 5.2 cores. The goal for the p99 is 120 ms. |
| Ten copies, 300 s | 27 of 6 cores, 15 of 8, and 48 gateways of 4 | 97 to 134\*, **228 to 309**\*, **24,000** | 404,700 commits a second on 119.7 cores, **12.1 times** one copy's. Eight copies had a worst of 1.9 to 4.0 s. The other two, 12 and 24 s, had starved relays. The goals are 250 ms, 2 s and 11 times. |
| The same, losing the controller leader's machine, then a worker's and a gateway's | | worst **7,400** | The other copies had a worst of 3.3 to 4.1 s. The goal is 5 s. |
| The same, with a zone cut off for 45 s | | worst **16,000 to 20,000** | Most views were back in 4 to 5 s. Clients of the lost gateways took up to **62 s**. After the cut healed, the controller stalled for up to 5.6 s and changed leaders four times. |
| A billion rows with standbys, at 40,000 commits a second in all, 90 s | 48 of 6 cores, and 12 gateways | 105 to 143\*, **229 to 319**\*, 1,370 | Filled in 6 to 7 minutes. **Over 530 bytes** of resident memory a row, where the goal is 150. **Its answers were not recomputed.** |

\* The median second's figure, from the best copy to the worst. A p99 over the whole time would be higher: over all 540 s of the ten copies, with the faults, it was 9.4 to 12.9 s.

Of the ten copies' answers 1,050 were recomputed, one sample in 20, and 210 with 200 workers. None was wrong, and no phantom was seen. `source.retention_seconds` was raised
late in the run of ten copies, so that the driver could fetch the rows to recompute from.

Later runs have their own entries: [ten copies](ten-times-lumen.md#the-third-run-of-ten-copies), [1,000 workers](thousand-workers.md) and [a billion rows](billion-rows.md#with-standbys-and-default-settings).
A rolling restart and delay between zones were measured only with [an earlier design](real-machines.md#results). 1,500-byte packets have not been measured.
The [journal](ten-times-lumen.md) has the runs that failed.

While a gateway restarts, clients that move to the next in a list all come to one. Give each gateway room for two gateways' clients.

## State on disk

`ROOM_MB=32 query/dataflow/benchmark Lumen 0.2 1` times the dataflows alone, with the files in the operating system's cache. These are CPU times with the background's
included, from three runs of `c45d9925` on a 32-core AMD EPYC machine that had other work.

| memory for each key range | state on the heap | fill | one commit, over all groups |
| --- | --- | --- | --- |
| no files | 810 MB | 9 to 10 s | 17 to 20 µs |
| 1,000 MB | 390 MB | 9 to 11 s | 22 to 24 µs |
| 32 MB | 150 MB | 29 to 32 s | 34 to 35 µs |

So workers that are short of memory **fill three times more slowly, and take twice the CPU** for a commit. It is slower again once the files outgrow the
machine's cache.

## 200 workers on one machine (measured)

```sh
./freshet bench --workers 200 --json
```

The goal is a p99 of 100 ms and a worst of 500, on at most 2 cores more than the default. This is one run of 20 s of `37ac3e8e`, on a quiet 32-core AMD EPYC machine, with no wrong answer.

| freshness p50, p99, worst (ms) | all nodes | the 2 workers at work | the 198 that stand by |
| --- | --- | --- | --- |
| 40, 73, 200 | 13.2 cores | 2.8 cores, 7.5 GiB | 1.1 cores, 32 GiB |

## One heavy view on 2 to 16 cores (measured)

```sh
./freshet bench-scale-out --workers 16               # as processes
./freshet bench-scale-out --workers 1 --cores 16     # as threads
```

The view prices every shipment at each of its carrier's 200 rates, and sums by carrier. Both tables are too big to copy
to every worker, and one carrier has 40% of the shipments. Each worker is pinned to cores of its own, and there are no
standbys. During a warm-up of small changes the cluster finds the [hot keys](../docs/internals/dataflow.md#hot-keys) by itself.
No source commits as fast as 16 cores compute, so each round is one transaction that changes every shipment, timed from
its acknowledgement until a read has it. Every round's answer is checked.

| workers of one core | changes a second, in two rounds | busiest worker's CPU over the mean |
| --- | --- | --- |
| 2 | 57,000 and 61,000 | 1.11 |
| 16 | 365,000 and 379,000 | 1.20 |

That is **6.3 times, where the goal is 6**. It is one run each of `7f5252fe` with `--rows 600000 --rounds 2 --warm-up 22`, on the same kind of machine.
As threads of one worker, `f26c3bd4` made 306,000 to 323,000 on 16 cores. Against 46,000 on 2 cores, from an earlier commit, that is **about 6.9 times, where the goal is 7**.

## Ten times Lumen on 100 machines (simulated)

The simulator runs the production controller, placement, sources, replicas, workers, stores and mirrors: 30 sources,
6,000 views in 60 groups, 20 shards, 20 gateways, and four workers on each machine, in three zones. It has every step,
heartbeat and link, at the full pace of 25 moments a second, but a thousandth of the rows. What rows and clients cost is
added from [measurements](scaling-out.md#the-simulated-costs). Each gateway serves one copy's clients. Sources have 2 replicas, and workers one core each.

Each cell is the most of any node of its kind, in one run of `851850f9`. Messages and bytes are those sent and received.

| node | messages a second | MB a second | connections | cores | cores that it can use |
| --- | --- | --- | --- | --- | --- |
| controller | 8,800 | 0.8 | 860 | 0.41 | 1 |
| source voter | 7,100 | 15 | 61 | 0.44 | 1 |
| replica | 900 | 13 | 28 | 0.14 | 1 |
| store voter | 13,900 | 9 | 275 | **0.52** | 1 |
| gateway | 65,300 | 13 | 8,250 | 1.6 | 8 |
| worker | 2,600 | 8 | 46 | **0.51** | 1 |

A node that works on one loop counts as one core, though it has other threads for its disk. The goal is that no node needs over half of what it can do. Bytes are far
below that on a network of 1 Gbit/s, and connections with 20,000 files a process. **The figures in bold miss it.** Part of each
is the real time of the node's code, taken on a crowded machine, where it varies by 0.1. [The journal](slices.md#against-workers) has 10 and 1,000 machines for an earlier design.

On 1,000 machines, with 4,233 nodes, two runs of `dd5e2441` gave these. That build keeps a group's views on few shards, which relieves stores and workers.

| node | messages a second | MB a second | connections | cores |
| --- | --- | --- | --- | --- |
| controller | 11,900 | 1.1 | 5,660 | **0.79** |
| source voter | 7,100 | 15 | 73 | 0.41 and 0.50 |
| replica | 900 | 13 | 41 | 0.15 |
| store voter | 5,400 | 9 | 78 | 0.26 and 0.30 |
| gateway | 62,100 | 13 | 8,170 | 1.5 |
| worker | 1,300 | 8 | 20 | 0.22 |

The simulator charges no time for computing, so it shows load and not freshness. It doesn't model memory, fills or faults
at this size. To repeat it, with the machines, the copies of Lumen and the replicas of each source (12 GB, some minutes):

```sh
mvn -q -pl testing/e2e -am test-compile
./freshet --help >/dev/null    # builds the jar
java -Xmx12g -cp "$(ls -t .tools/builds/*/freshet.jar | head -1):testing/sim/target/classes:testing/e2e/target/test-classes" \
  io.freshet.e2e.scale.ScaleStudy 100 10 2
```
