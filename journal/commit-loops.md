# Commits and delivery: shared loops, or separate ones

## The problem

At 40,000 commits a second the nodes took 16 cores, and half the rate saved two. Each gateway had six loops that served writers and
subscribers alike, so 36 links carried about one commit in each message, and a primary woke for nearly every one.

## First, a stall that wasn't ours

For a while the load stopped at 22,000 to 37,000 commits a second, with no thread busy. We suspected the disks' writeback, and then the
new storage. A profile by the wall clock showed the driver's four writers parked for 53% of their time, on a lock that was held for
3%. Waking a thread on these virtual machines takes far longer than the lock is held, so the sleepers formed a convoy. Timing the
locked code by itself (2 to 4 µs) had made us dismiss it. The loops now never sleep for it.

Trying the lock and coming back later then held the rate, but gave a commit p99 of 30 to 160 ms, nearly all of it before the commit was
sent. Each loop now draws 5 ms of commits ahead.

## What a wake-up costs

A follower of the smallest source used 0.12 cores for 720 wake-ups a second, and its primary 0.37 for 2,700: over 100 µs each, of
which the system calls are a third. The rest is code that runs with cold caches. No method has more than a few percent.

| one gateway's loops for commits, at 20,000 a second; one run each | cores | wake-ups a second | commit p50 |
| --- | --- | --- | --- |
| three loops, turns 1 ms apart | 1.25 to 1.66 | 4,100 to 5,100 | 6.2 ms |
| two loops, turns 3 ms apart | 1.22 | 1,400 | not measured apart |
| one loop, which is never idle | 0.91 | 450 | 17 ms, both together |

So even a hot loop needs 45 µs for a commit here, 18 of them in the kernel, and the last third can be had only by queueing.

## The two designs

Full size, 45 s after a warm-up of 50 s, alternately on a quiet 32-core machine. `29e909c` has shared loops. `b6795d6` has separate
ones, and also spaces a source's batches by 3 ms in place of 2, drops the empty message that followed each commit of a busy group, and
puts subscribers' timers on a grid.

| | shared | separate |
| --- | --- | --- |
| all nodes, cores | 15.6, 16.1, 15.6 | 14.8, 14.4, 14.7 |
| gateways | 6.4, 6.6, 6.3 | 5.8, 5.6, 5.8 |
| source voters | 3.6, 3.7, 3.6 | 3.0, 2.9, 3.1 |
| freshness p99, ms | 75, 71, 76 | 80, 70, 69 |
| commit p50, ms | 5.0, 4.4, 5.5 | 7.7, 6.2, 6.1 |
| read p99, ms | 20, 15, 22 | 25, 15, 11 |

We kept separate loops. They gain one core and cost a busy commit 1.5 ms. They gain more under more load: at 70,000 a second the nodes took 18.5
cores, and caught up with a backlog at 101,000, where shared loops had stopped near 70,000 (one run).

Sessions move when they turn out to be writers, since nothing tells a writer from a subscriber as it connects. Having other threads write
to subscribers' sockets would have moved nothing, but can't work under TLS, and races with the closing of a socket.

## What did not help

- **Huge pages and another collector.** We guessed that ZGC's heap, which gets no huge pages, cost misses of the TLB. In one run, one gateway and one
  voter of each group had G1 with huge pages, and others ZGC with compact headers. Followers differed by under 0.04 cores, and the gateways' loops for commits were the dearer under G1.
- **Store entries 4 ms apart** in place of 1: no fewer cores, since most of a store's wake-ups are the pulses that confirm reads.

## Where the rest goes

| | cores | why |
| --- | --- | --- |
| gateways: commits | 2.4 | a read and a write of a socket for each |
| gateways: delivery | 1.8 | 94,000 writes a second at 19 µs, two thirds of it in the kernel, which also does the receiver's part on loopback |
| reads | about 1.5 | each passes two threads of a gateway twice, and waits for a round of its shard's quorum |
| workers | 3.0 | misses of the cache in their indexes, for holders and standbys |
| source voters | 3.0 | 330 rounds a second in each of nine nodes. It was 3.25 at 70,000 commits a second. |

The first three are estimated from profiles. What is left to trade is time: longer gaps between moments or batches would save cores, and freshness and commit latency
are already at their limits.
