# A checker that judges every frontier

## The problem

The benchmark samples answers and recomputes them at the end. A fault's damage can be one frontier wide, and an hour of
Lumen is 36 million changes. We wanted every frontier judged, in bounded memory, by something that shares no code with the
engine.

## Choices

**Small tables of its own, beside Lumen.** Lumen has 24,000 view versions a second, far more than DuckDB can
recompute. Seven views over 60 rows a source can be recomputed at every frontier: one lateral query
covers two seconds of them. They share Lumen's sources, groups, workers and stores, so they fail with it. One run of 13
minutes judged 700,000 answers at 260,000 frontiers.

**The log gives the order, the clients give the content.** Trusting `freshet.changes` for the rows would let a source that
loses a commit agree with itself. So each transaction carries a ticket, the log only places it, and its effect is replayed
from what the client sent.

**A timetable instead of agents.** One 8-core machine is saturated by Lumen at a tenth of its size (load 45, freshness
3.5 s with no fault), so a quarter needs several. Every machine derives the same faults from the seed and the clock, and
does its own part.

## Wrong guesses

- *Three seconds is enough to look at the cluster before a fault.* `status` over TLS took up to 7 s on a busy machine. That
  machine left its blow out, and the clients' machine reported a paused source leader that cost 121 ms. The figure was too
  good, which is the only reason that we looked. Now a victim that still answers is reported.
- *A commit that isn't in the log a second after its `40003` is lost.* Lumen's driver assumed so, and reported two commits
  at one position. The log showed one commit there, and the other's values already in its row: an attempt had landed
  unnoticed, and its repeat changed nothing. The contract allows that, so the driver now settles such a repeat again.
- *Lumen's dispatchers notice a dead gateway.* After a loss of power nothing closes their sockets, and they waited for ever.
  Under the checker they now follow the manual, and leave after 1.5 s of silence.
- *Sampled cuts would be easy to catch.* With the hold and the second round removed, 5 of 40,031 frontiers were provably
  unreal, one of them by 73 µs. Catching them takes a writer that goes round the sources without a pause.

## What it found

No wrong row. Twice, while the controller's leader was cut off, a new view's first read lacked commits made just before its
`CREATE`: the next leader filled it at the last logged moment. Commit `5e3e7df` fixed that, and three such faults then
passed at scale 0.1. The rest was time:

| fault | found | cause | after the fix |
| --- | --- | --- | --- |
| none, workers on two machines 2 ms apart | views fell 40 s behind | a late run still took one step for each moment | 229 ms at worst |
| both replicas 30 s late, then current | 12.8 s to catch up | the same | 1.2 s |
| the same | other sources' writers waited 4.3 s, their views 8.9 s | the burst of frontiers swamped the gateways | 305 ms and 204 ms |
| a source's leader cut off | writers waited 1.7 s | the new leader ran all resent writes at once, in cold code, after a 500 ms timeout | 0.5 to 0.8 s with 350 ms, and once 1.007 s |

## Judging sinks

A trial of their own would have tried sinks only under its own faults, and compared them only at the end. So they stand through a whole run, and a
target's reader hands the usual judge each frontier with its rows. Every fault then tries them. The price is small views of whole numbers, so two probes add big loads and awkward values.

| Found by | Bug |
| --- | --- |
| The first kill of a holder | A Kafka sink stood still for over two minutes. Its successor read the progress topic to its end before it fenced the dead holder, whose open transaction hid that end. |
| `sink-tables`, in its 27th round | A repair kept one row of a repeated key, and said that it was current. It relied on the unique index, which an `UPDATE` from two staged rows never meets. |

The first guess at the second was that a replaced view had been resumed at a frontier which both definitions had published. The log showed a comparison instead.
The standing sink with a repeated key could not have found it, since nothing there forces a repair.

The first run of `advisory-locks` passed with no session on its third gateway: the harness guessed that port, and a failed connection is allowed under faults.
