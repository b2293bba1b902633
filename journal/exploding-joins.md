# A join that explodes in a group that it shares

A new view fills in a group of its own, so a join that explodes from the start holds nobody up. The hard case is a join that
is harmless until its data changes, by which time it shares a dataflow with others.

There was one defence: at the limit on memory the run broke, and the controller halved the group until the view was alone.
At Lumen's full size an exploding join took about 40 s to reach that limit of 3.2 GB. Its neighbours would stand still for
all of that, and then for a fill at each halving. A join that only feeds a count never reaches the limit at all.

Now each join's output is counted in each step. Past `worker.join_rows`, the operators that work only for its views are
unwound and stopped, the other ranges hear of it with the same stage's rows, and range 0 takes those views out of the lease
before it publishes the step. The neighbours lose only the time in which the limit was reached.

| `worker.join_rows` | Worst lag of a neighbour in `exploding-join` | Load average on 32 cores |
| --- | --- | --- |
| 2 million | 1.95 s at full size | about 200 |
| 2 million | 2.4 s at scale 0.02 | about 130 |

That left no margin on a crowded machine, so the default is 1 million. It can't be much lower: a view with an honest fan-out
above it pays with a fill. Counting rows was preferred to a limit on time, which a paused worker would trip, and on which a
holder and its standby would disagree.

Running the scenario also showed that a stopped view was tried again 30 s after its try had *begun*. A try of 40 s was thus
followed by the next at once, and the view never showed why it had stopped. It now rests for four times as long as the try
took, and keeps its reason during the next.
