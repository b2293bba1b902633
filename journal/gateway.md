# Carrying commits and subscribers on the same loops

A gateway takes 20,000 commits a second and feeds 6,000 subscribers. All figures here are from one 32-core machine that
other work kept at a load of 40 to 70, so only comparisons made side by side, between the two gateways of one run, mean much.

## Writes wait for their commit

PostgreSQL runs each statement as it arrives. Doing so here would cost a round trip to the source for each, and one more
for the commit, and would open a window for conflicts. So a write is queued, a place is kept for its reply, and the queue
goes out when something needs a result. A pipelined transaction is one call. The risk was in the protocol's corners: what
is skipped after an error, and which state a failed block is left in. `ProtocolTest` plays 38 scripts to PostgreSQL and to a
gateway and compares every message. The other design was not built, so there is no figure for the gain.

## Where the time goes

A CPU profile of one gateway at full load, under G1:

| | share |
| --- | --- |
| the kernel sending, mostly to subscribers | 28% |
| the rest of the client loops | 38% |
| G1's concurrent refinement | 16% |
| the mirror | 13% |
| collection pauses | 4% |

I had expected encoding rows to matter. It was 4%, because an update is encoded once for all who share its filter.

| side by side, 25 s | cores | pauses | commits over 20 ms |
| --- | --- | --- | --- |
| G1 | 2.24 | 46, 2.1 s in all | 8.2% |
| G1 without concurrent refinement | 2.09 | 47, 2.0 s in all | 8.0% |

| side by side, another run | cores | pauses | commits over 20 ms |
| --- | --- | --- | --- |
| G1 without concurrent refinement, 24,800 commits a second | 2.15 | 47, 1.8 s in all | 1.7% |
| ZGC, 15,700 commits a second | 1.97 | 14, under 1 ms in all | 0.5% |

The second pair's loads were uneven, but the pauses decided it: gateways use ZGC.

## Sharing a loop, in three wrong steps

1. Every woken subscriber was a task on the loop, so a read's answer queued behind thousands of socket writes. They got a
   queue of their own, served in slices of 0.2 ms.
2. A subscriber then wrote each waiting update with its own system call, until it had none. After a 30 s stall the burst
   held up commits for 4 s. Now all that waits goes out in one write, of 128 KiB a turn, so falling behind makes each update
   cheaper. Steps were merged upstream at the same time, and with both changes the wait was 244 ms, at a smaller scale.
3. Fixed slices starved subscribers once TLS filled the loops: commits stayed at 25 ms while some views fell 8 s behind. A
   slice is now as long as the other work since the last one. In the next run, on a busier machine, no view was over 1.5 s
   behind outside the storm of reconnections, and commits queued instead.

## Reconnecting, and TLS

All 12,000 subscribers, dropped at once at full load, were current again in 1.1 s (`bench --scenario reconnect`). With TLS
on every link it took 5.9 and 5.5 s, and commits waited for seconds: the JDK's handshakes run on the client loops. The
second of those runs did not hold 40,000 commits a second. On BoringSSL it took 4.5 s, in one run on a machine at a load of
50 to 60. That run was still working off a queue of commits from its warm-up, so it doesn't show whether commits notice.
Moving handshakes off the loops has not been tried.

## A null that can't be

In a full run with TLS a gateway stopped with a `NullPointerException` on `(test ? staying : moving).add(row)`, where both
were allocated three lines above. The run before had lost a gateway too, with no log kept. We first guessed at the compiler, turned off C2's
`ReduceAllocationMerges` and made the line an `if`, with no proof.

A race can't be the cause: both are local variables, and an index is touched only by the mirror's loop, which hands other
threads immutable batches. So we ran the old `RowIndex` alone on one thread, for 5 s a process (Temurin 25.0.3). It gets
evenly spread keys until it is compiled, and then a few hot ones, which take branches that the compiled code left out.

| | processes that found a null in a local variable |
| --- | --- |
| the old line, under ZGC | 6 of 6 |
| the same with `InlineSmallCode=20000`, under ZGC and under G1 | 6 of 6, and 6 of 6 |
| that under ZGC, with `-XX:-ReduceAllocationMerges` | 0 of 6 |
| that under ZGC, with the `if` instead | 0 of 6 |

So it is the compiler, and our guess that TLS or the collector had a part was wrong. Other code has the same shape, so
the option is off in every node, in the command and in the tests.

## The other routes

`./freshet bench-routes`, one run at the lowest priority, in milliseconds:

| route | 1,000 rows | 1,000,000 rows |
| --- | --- | --- |
| one-row commit | 1.7 | 1.6 |
| point read of a view | 0.6 | 0.6 |
| HTTP point read | 1.4 | 1.2 |
| COPY in | 15 | 3,343 |
| UPDATE of every row, and then until a view has it | 12 + 28 | 2,955 + 8,698 |
| create a view of every row | 42 | 3,409 |
| read of every row | 2.1 | 959 |
| ten rows of a view | 0.6 | 325 |
| first subscription | 23 | 2,394 |
| restart | 3,119 | 7,187 |

Ten rows cost as much as adding up the whole view, so the mirror now adds up each bucket only when it is read. The wide
update is spread evenly over the replica, the worker, the store and the mirror, with no one place to fix. At normal priority
three loads of a million rows took 1.9, 2.2 and 4.9 s. The source's loop is the limit, at 1.4 µs a row against 0.5 for parsing.

### Again, with state that can spill

One run in the same way, at a load of 20 to 50, gave these for a million rows: COPY in 2,333 ms, an UPDATE of every row 1,629 and then 6,667 until
a view had it, a view of every row 2,840, a read of it 1,444, ten of its rows 10, a first subscription 2,442 and a restart 9,191.

The wide update is still the worst. Sampling every node showed four stages in a row, of 1.5 to 2 s each, at about a microsecond for each of two million
changes: the replica, the workers, the store and the mirror. In the mirror 61% was one line that missed the cache. Fetching buckets ahead took a sixth off
the mirror's processor time, which the whole didn't show (5.4 and 7.9 s before, 6.0 and 7.0 after). Only overlapping the stages, or dividing them among threads, would. That is not built.
