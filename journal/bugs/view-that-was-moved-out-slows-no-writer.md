# A view that was moved out slows no writer

Script: `promise/view-that-was-moved-out-slows-no-writer`. Found by the developer, in [the trials of the throttle](long-step-released-the-throttle.md).

**How it shows.** A slow view that had been moved out of its group fell 54 s behind in two minutes, and its writers kept their rate. P93 has no such exception.

**Cause.** `Setbacks` exempted such a view on purpose.

**Tried.** Taking the exemption out (`5b6a4c39`). It was undone: by reading, one runaway view would then slow its sources to nearly nothing, against P84.

Then a bounded slowing: such a view throttled its sources as any other does, but never below a quarter of the rate that the writers had reached. The script's load, one run each, on a busy machine:

| writer, rows a second | its share of that | the slow view | its neighbour |
| --- | --- | --- | --- |
| 6,750 | down to 31% | 36 s behind at worst, and level after 90 s | under 0.1 s |
| 27,000 | 20%, for most of the last 80 s | 96 s behind after 110 s, and still losing a second each second | under 0.1 s |

It mends the first case. In the second both promises fail: the view is never level, and its neighbours get a fifth of their writes for nothing. Any bound has such a case, so it was not kept.

**Fix.** Such a view slows writers like any other, with two differences. Its rate must have been measured first, and be at least a twentieth of theirs.

**What is left.** A view that is slower still is left behind: `promise/runaway-view-slows-no-writer.py`, which is open. For it P93 and P84 contradict each other.
A view that gets through `c` rows a second is level only if its tables get no more than `c`. Its neighbours read the same tables, so they too get only `c`, and a costly enough query brings that as near to nothing as it likes.
No choice of a rate keeps both. More workers raise `c` only by their number, and failing the view or skipping its rows does not make it level.

**It showed again**, once, at `0629393c` on an overloaded machine, so this script is open too. The writer kept 99% of its rate, and the view was 31 s behind and not called overrun.
By reading: the lag of the fill after the move is excused, `Overrun` judges only when a step ends, and each step then takes the whole backlog. `Pace` needs one more step to measure by.
Judging within a step must tell many commits from one big one, which P93 exempts. That was not tried.

**Test.** `PaceTest.aViewThatWasMovedOutSlowsWritersUnlessItIsHopeless`.

**Cost.** Writers that 0.4.0 left alone can now be slowed to a fortieth of their rate.
A model testing this saw, in one run of three, another table of the source cut from 78 to 8 rows a second while the view still lost ground. [That is fixed](slow-view-holds-up-tables-that-it-does-not-read.md).
