# The speed of PostgreSQL sources

All runs are `bench --postgres` on one machine of 32 cores, which also ran the three primaries, their standbys and the load. Each is a single run.

## What the servers can commit

| Offered 80,000 commits a second, scale 0.1 | commits a second |
| --- | --- |
| with every node of Freshet paused, for two seconds | 62,000 and 66,000 |
| with Freshet running, and falling behind | 46,000 |

At 40,000 a second and scale 0.25 the primaries' sessions took 9.7 cores, the standbys and their decoding 1.8, and the machine was three quarters busy. Once the warm-up's backlog had gone, a second's freshness was 82 to 120 ms at the median and
155 to 254 ms at p99, and its read p99 was 19 to 59 ms. **The target of 150 ms is missed.** Capture is not the limit: its busiest node took 0.7 of a core. What is left is the workers' steps on a crowded machine, and 23 ms from a moment's readings to its verdict.

A guess that was wrong: that reading twice rarely succeeds at such rates. At 25,000 a second, 391 of 392 attempts gave a moment of all three sources, after three tries on average.

## The decoder

A third of a capture node's time was its decoding threads, and 72% of theirs was the kernel: the server sends each message by itself, and the thread slept and woke for each. A reader that has caught up now waits 3 ms, unless a verdict
is waiting. The busiest decoding thread went from 0.14 of a core at 12,000 commits a second in all, to 0.10 at 40,000.

## The warm-up

One run with the hold fell 4 s behind as it warmed up. Runs without it do too: at 40,000 a second the first five seconds made 9,000 to 29,000 commits, and the backlog of 3 s took a minute to drain, since the servers had little to spare. The benchmark
starts just after a checkpoint, so the first write to each page logs all of it: at 30,000 a second the log grew by 81 MB a second at first, and by 14 after four seconds. Sessions and JVMs are cold too. That run also had a load of 50 beside it, and
[holds that could run back to back](postgres-moments.md#arming-the-trigger).

## Takeovers

| Where the time went | What was done |
| --- | --- |
| A controller that had never led loaded the driver and logged in. | Every voter rehearses once for each source. |
| Cold code left the two readings too far apart to agree. | The rehearsal takes 400 pairs. |
| The probe heard of the primary at its next tick, up to 50 ms later. | It is told at once. |
| A new stream reads the log again from the slot's restart point, which moves every 15 s. | The primary is asked for a record of its running transactions after every 8 MB. A long transaction still holds the point back. |
| A new controller's loop is held for 0.3 to 0.5 s by cold code that serves its watchers and plans. | Nothing. |

| Worst freshness | controller killed | paused | decoder killed | paused |
| --- | --- | --- | --- | --- |
| before, 12,000 a second, beside other work | 2.0 s | 1.2 | 0.6 | 0.9 |
| with all but the 400 pairs, 25,000 a second, beside other work | 1.4 | | | |
| the same, 40,000 a second, while the servers were saturated | 2.4 | | 1.5 | |
| with all, 30,000 a second, while the workers were already 0.4 to 1 s behind | 2.5 | 2.4 | 2.4 | |

Where it passed 2 s, the workers had no time to spare for the step that makes up the gap.

## Full size with the hold

`./freshet bench --postgres --hold --warm-up 10 --seconds 20 --check-every 400` at `7c618d17`, in one run on a quiet 32-core virtual machine whose host took about 2.5 cores away. **The targets of 400 ms at p99 and 2 s at worst are missed.**

| | |
| --- | --- |
| freshness: median, p99, worst | 650, 2,114, 3,104 ms |
| commits a second, of 40,000 | 37,259, and 15 s behind their schedule |
| reads a second, of 2,400 | 1,027 |
| cores: the primaries' sessions, the standbys and decoding, Freshet, the driver, idle | 10 to 11, 1.6 to 1.9, 8.4, 2.8, 7 |
| p99 of a moment's verdict, a step, its applying, its delivery | 177, 470, 134, 717 ms |

The servers never worked off the backlog of the warm-up. In an earlier run, at `2d7cb44b`, they made 20,000 to 42,000 commits a second. At any instant 110 to 200 sessions were waiting for `WALWrite`, and up to 27 for a relation's lock, which is the hold.
So the one disk that all six servers and Freshet sync to limits the commits, and the hold does not. No run was made with native subscriptions in Freshet's place.

That doesn't explain the reads, or why delivery, which touches no disk, takes 50 ms at the median while cores are idle and no thread of Freshet's is much more than half busy. One guess is untested. This kernel groups processes by session
(`sched_autogroup_enabled`), and each PostgreSQL backend starts its own. A whole node, and the whole driver, then weigh as much as one of several hundred backends that wake together.

### The guess was right

One run, with each thread's time on a core and in the run queue from `/proc/PID/task/*/schedstat`. After 13 s the backends' groups were given a niceness of 15.

| cores running + waiting | as it is | light backends |
| --- | --- | --- |
| gateways | 1.3 + 13.8 | 2.5 + 4.3 |
| workers | 4.1 + 23.7 | 4.1 + 4.7 |
| the driver | 2.9 + 10.1 | 3.0 + 7.0 |
| the backends | 11.9 + 30.6 | 7.5 + 51.8 |
| idle | 6 | 8 |
| commits a second | 40,000 to 43,000 | 25,000 to 30,000 |
| a second's freshness at p99 | 772 to 1,846 ms | 166 to 205 ms |
| its reads at p99 | 20 s, and rising | 40 to 100 ms |

Each of the driver's subscriber threads ran for a tenth of the time and waited for the rest. So the benchmark now gives its servers half of the cores, and itself and its cluster the other half. To change the groups' weights needs root, and only moves the waiting.

One run with that, at `36dcdb0e`, had a freshness of 154, 438 and 768 ms, and made all its reads, with a p99 of 89 ms. But its host took up to 9 of the 32 cores away, and the servers made only 20,700 commits a second.
In three sampled seconds of its warm-up they made 33,600 to 39,900, at a p99 of 206 to 331 ms. **The target has not been shown at the full rate.** The servers need about 14 cores, so it takes machines of their own.

Even so, a rest of up to 300 ms between holds leaves little of 400 ms for a view over several sources.

Shortly before `9da420a4`, one run of 20 s had a freshness of 138, 287 and 501 ms, and made all its reads, with a p99 of 56 ms. The servers made 30,000 commits a second on 10 of their 16 cores, while the host took 4 to 5 cores away.
Nothing was run without Freshet beside it, so it is not known how much of that shortfall is the servers' own.
