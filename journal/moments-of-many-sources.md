# Moments of many sources that pause

**The problem.** One firm's views read all its sources, so each moment needs them all. If each of 64 primaries pauses for 30 ms twice a second, some primary is paused 98% of the time.
It misses round one, and the attempt is of no use to any view.

| Option | |
| --- | --- |
| Wait for it, holding the others | Nearly every attempt would hold every commit for up to 30 ms in 40. Not built. |
| No round one: a primary tells of each commit, and holds its answers until the controller has echoed that | Tried earlier as a patch, with a simulated p99 of 81 ms. Every commit then waits for the controller's loop, 0.7 ms when that is idle. So moments would need a loop of their own, and a new proof, since a view could show a commit before its acknowledgement. |
| Each primary holds by its own clock, just before the next attempt is due | A controller that is late would hold everybody. Not built. |
| **A primary tells of each position that it has acknowledged, and the last stands in for an answer that is late** | Chosen. |

A paused primary needs no hold, since it acknowledges nothing. What the controller lacks is only a reading from before the instant, and any earlier one will do: round two shows whether it still held.
So the proof is the old one, word for word, and no commit waits for the controller any more than it did. That is why moments got no loop of their own.

Two details decide whether it succeeds, though not whether it is right. The news leaves at once, and not at the end of the turn, in which a pause would catch it. And a primary
acknowledges only just after a look at its sockets, or it would wake to its followers' answers first, and move before it had read round two.

Since somebody is always late, round one now waits for twice the round trip and a millisecond, and not 8 ms.

## Figures

`ManySourcesSimulationTest` runs the real voters, probes and search. These are one seed, 4 simulated seconds, and the pauses above. The wait runs from a commit's acknowledgement until a moment of all 64 that holds it is logged.

| | p50 | p99 |
| --- | --- | --- |
| Before | 110 ms | 835 ms |
| After | 48 ms | 72 ms |

It costs the controller one message for each entry of each source, so it is used only among more than six. One firm of 12 real sources ran with it: its 177 recomputed answers were right, and the controller's voters took 0.4 cores. The host withheld so much of that machine that its times say nothing.

## A check that could not fail

We first judged moments only by what writers saw: none may hold a commit that was sent after one that it lacks was acknowledged. With round two's comparison taken out, all 12 seeds still passed, because
a commit's own milliseconds hide the error. The test now also notes each primary's position after each of its turns, and asks for an instant. The same fault then fails 9 seeds.
