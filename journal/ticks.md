# Ticks, the short path and the spare follower

## The problem

Lumen took 15.8 to 16.9 cores, where the machine's costs for sockets, syncs and cache misses give a floor of about 4.4: gateways 1.75, workers 1.3, sources 0.75,
stores 0.35 and replicas 0.25. No method was hot. A wake-up costs about 50 µs and a send about 10, and a loop that gets faster only wakes more often.

## What was built

Most of these were measured only together, so the third column is mostly from profiles, one each, at a quarter of the size on a busy machine.

| change | commit | what it did by itself |
| --- | --- | --- |
| The driver hands saved commits back together, and never spins | `795732da` | With the release's cluster, overloaded: 75,000 commits a second, so no higher ceiling. In the final runs the driver took 3.0 to 3.3 cores, from 3.7. |
| A short path for prepared writes, direct writes to sockets, and ticks | `b6cac0e8` | A commit took 16 µs of a gateway's loop, from 36 at half the rate. |
| One encoder and one buffer for subscribers | `06a52df3` | Little. Encoding is still a quarter of delivery, and the kernel three fifths. |
| A mirror loop for each shard | `6489be70` | Not measured apart. It is for the highest rate, and adds wake-ups. |
| The spare follower rests | `fe54ef24` | Not measured apart. With ticks, sources woke 10,500 times a second, from 13,000 at half the rate. |
| G1 and compact headers everywhere | `926bac48` | Gateways' memory halved. But refining cards took them 0.42 cores at full size. |
| No concurrent refinement in gateways; reads keep to their tick | `30dc6b4b` | Gateways took 4.1 cores, from 5.1 on another day's host. |
| [Generated codecs](generated-codecs.md) | `9d06b6dc` | See there. |

Together: 11.5 to 13.0 cores. A commit's median went from 6 ms to 11, and its p99 in a calm second from about 12 to about 25.

## Who may be made to wait

A tick is nearly free for clients that come at their own pace, but divides the rate of those that wait for each answer.

| how to tell them apart | why, or why not |
| --- | --- |
| By a session's time between requests | A pool reuses its latest connection at once, so every client looks hurried. |
| By how many requests are under way | 64 clients in a loop look like 6,000 commits a second. It stays, for pauses of up to 1.5 ms. |
| By whether requests still come late in a tick | Busy clients return spread out. Not built. |
| **Try ticks, and keep them while the rate holds** | `Ticks`. In `TicksTest` waiting clients spend under 5% of their time in trials. That was not timed on a cluster. |

## Wrong guesses

- We let an answer from the mirror end a read loop's pause. The loop then found the next read, whose answer woke it again, so it never rested.
- A stalled disk looks like a rate that ticks have cut. One run had them off nearly throughout, until a trial needed two steady windows first. Read medians of 2 to 5 ms show that they are still often off.
- Ticks for the primary's whole loop would delay both rounds of each moment, so only its entries are spaced.
- Handing each loop arrays of sockets, in place of mailboxes, was not built: mailboxes and feeds were about a twentieth of a gateway.

## What was missed

One run each at full size, of a build between `b6cac0e8` and `30dc6b4b`:

- Offered 120,000 commits a second, it took 82,000 on 19 cores. No thread ran over half the time. The driver's 4,000 connections allow no more at 48 ms for each commit, and where that time goes was not traced.
- `kill-all` took 14.5 s. At a quarter of the size, the compilers took 68 of the first 112 seconds of CPU. The stores' replay, and then 12,000 subscribers on cold gateways, are the longest stages. Nothing was changed for it.

## The disk stalls

In all three final runs, syncs stalled for 0.3 to 4.3 s, from about 43 s after the load began. There was no election. The release had no such stall in its measured time.
It was [the workers' checkpoints](checkpoint-traffic.md), which the kernel wrote out gigabytes at a time. The runs, of 25 s each:

| | `d5e79b1b` | `24e90e26` |
| --- | --- | --- |
| commits a second | 39,862, 32,658, 37,279 | 40,065, 39,993, 39,991 |
| freshness p50, ms | 43, 42, 41 | 44, 41, 41 |
| freshness p99, ms | 489, 1,216, 436 | 83, 73, 73 |
| worst freshness, ms | 642, 4,832, 5,000 | 206, 214, 147 |
| commit p50, ms | 11, 12, 12 | 7, 6, 6 |
| commit p99, ms | 1,174, 5,570, 5,537 | 22, 15, 14 |
| read p99, ms | 23, 18, 17 | 19, 16, 14 |
| fill, s | 22, 22, 22 | 25, 21, 21 |
| cores, all nodes | 13.0, 11.5, 12.5 | 16.9, 16.2, 15.8 |
| memory, GiB | 29.2, 29.0, 27.6 | 35.1, 36.8, 36.4 |

## A second look

**Ticks were off half the time.** A pause of the collector looked like clients that a tick had slowed. In `TicksTest`, with answers held for 40 ms three times a second, they were on for 45 to 49% of the time.
Ticks that have proved themselves now outlast one low window, and are on for 96%.

**Their lengths hardly matter.** In one run of full Lumen on a quiet machine, before that change, these took turns every 5 s. Medians of three turns, in cores:

| | gateways' commit loops | sources' loops | stores' loops | commit p99 | read p99 |
| --- | --- | --- | --- | --- | --- |
| the defaults: commits 3 ms, sources 4, reads 8, stores 1 | 1.42 | 1.02 | 0.99 | 27 ms | 16 ms |
| reads 12, stores 4, and a spare follower that is woken after 8 ms in place of 3 | 1.33 | 0.97 | 0.89 | 25 | 18 |
| commits 4, on loops that fill to 90% | 1.34 | 1.07 | 0.99 | 23 | 15 |
| commits 1.5, sources 6 | 1.42 | 1.07 | 0.98 | 22 | 16 |

Turns that changed only the workers moved these columns by as much, so nothing was changed. Of a commit loop's time, 55% is the kernel's, and of delivery 70%.

**Where the 48 ms went at the highest rate.** Each gateway used two of its six commit loops. They ran 58% of the time and waited for a core 35%, and a loop was added only at 70% of *CPU* time.
Loops now count all the time in which they have work. Offered 120,000 commits a second, the cluster then took 91,000, from 72,000. That is one run each, on different hosts, and includes [cheaper slices](small-steps-on-many-slices.md).

**Flat delivery is not worth building.** Outside the kernel, delivery took 0.3 cores on a calm machine, and half of that is encoding. We tried the cheap half of the idea: touching the objects of 16 feeds together, so
that their cache misses overlap. With it one gateway took 0.597 cores, and its twin without it 0.607. It was not kept.

That had a price on a host that was itself short of cores. There the commit loops took 2.3 cores at the usual rate, from 1.6, and woke 5,300 times a second, from 2,000. Our reading is that any one pause
added a loop, and kept it.

**Reads still did not keep to their tick**: their median was 2 ms. A read counted its wait for the mirror as its own turn, and yielded with a timer, before which a loop must look at its sockets.
`a18427b4` mends that, and hands a tick's reads to the mirror together. The stores' loops then woke 3,900 times a second, from 4,600 to 5,400. The host was too busy to show a gain in cores.

## Where it stands

Full Lumen on 32 virtual EPYC cores, one short run each. The host matters more than any change here: the driver, which does the same work each time, took 3.2 to 4.6 cores.

| build | host | cores: nodes, driver | of those, workers | freshness, commit and read p99, ms | GiB |
| --- | --- | --- | --- | --- | --- |
| `24e90e26` | busy | 15.6, 3.6 | 3.7 | 298, 162, 267 | 32.5 |
| `0f533f9c` | busy | 15.5, 3.6 | 5.5 | 148, 102, 54 | 26.9 |
| `ed12794b`, with paced marking and busy loops | slow | 18.9, 4.6 | 6.0 | 140, 113, 69 | 28.1 |
| the same | calm | 12.3, 3.4 | 3.8 | 76, 27, 19 | 29.2 |
| the same, on 8 slices | calm | 10.9, 3.2 | 2.9 | 70, 24, 18 | 28.7 |
| `a18427b4` | busy | 15.6, 3.7 | 3.8 | 386, 270, 222 | 24.0 |

On the busy host `a18427b4` took 11.9 cores at half the rate and 11.7 for Chorus, and reached 63,000 commits a second. Half the rate can't reach 6 cores in this design: delivery, reads and rounds cost the same at any rate.
The compilers still take 1 to 2 cores half a minute into the load, and had used 310 CPU-seconds by 40 s. Less inlining for voters is the next thing to try.

One client alone, by `pgbench`: a commit took 2.3 ms at `0f533f9c` and 2.6 at `24e90e26`, and a read 0.7 and 0.8.

[Later work](cost-by-thread.md) has newer figures.
