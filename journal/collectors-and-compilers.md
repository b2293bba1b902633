# JVM options for 34 nodes on one machine

The first run at full size gave right answers, and held 64 GB against a target of 48. Its read and commit tails also
followed the gateways' pauses. Every row below is one run of `bench`. The full-size runs shared their machine with
other work (load 50 to 100 on 32 cores), so their memory and pause counts mean something and their latencies don't.

## Collectors, at full size

| options | nodes' peak memory | what else we saw |
| --- | --- | --- |
| G1 everywhere, default sizing | 64.0 GB | Heaps grew far past their contents. |
| G1, `GCTimeRatio=4`, 10% to 30% free | 41.2 GB | A gateway paused three times a second, and a store twice. On a quiet machine a gateway's pause was 13 ms, 4% of its time, which is all of a p99. |
| ZGC for gateways and source voters | 52.0 GB | No pauses or stalls. A gateway with 0.6 GB alive let its heap reach 4.5 GB before each cycle. |
| ZGC for gateways and stores, with a young cycle every 4 s | 45.9 GB | The same timer took the driver from 10 GB to 2.8 GB. |

We kept the last, and [later](cost-of-a-step.md) halved the timer and moved source voters to ZGC too. At first they stayed on
G1: they were paused 0.3% of the time, and ZGC cost them 3 GB. Workers and
replicas do too, since a pause of 30 ms is small beside a freshness target of 200. Controllers have the serial
collector and only the first compiler.

The wrong guess was that a low `MaxGCPauseMillis` would do for gateways. G1 met it with a smaller young generation, and
so paused more often without pausing for less long.

## Compilers, at a tenth of the size on 8 cores

There, two dozen optimising compilers took three cores for the first minute, and commits queued behind them. These are
the first 40 s after a warm-up of 10 to 14 s.

| compilers | freshness p99 | commit p50, p99 | nodes' cores |
| --- | --- | --- | --- |
| default | 541 ms | 4.9, 89 ms | 6.1 |
| C1 only, except in workers | 275 ms | 10.9, 65 ms | 6.5 |
| C1 only | 193 ms | 9.3, 43 ms | 6.4 |
| C2 with less inlining | 224 ms | 4.8, 48 ms | 5.8 |

C1 alone has the shortest tail at first, but doubles the median for good. Less inlining kept most of the gain without
that, so machines of 5 to 15 cores get it. Smaller ones get C1, and larger ones the default.

## The driver

With connections for 25 ms of commits, a busy machine held the load at 33,600 commits a second, because a connection
runs one transaction at a time. It now opens enough for 100 ms, and reports how long commits waited to be sent.
