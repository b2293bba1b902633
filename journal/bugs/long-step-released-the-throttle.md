# A long step could release the throttle

**How it showed.** The developer found it by reading, while trying writers that outrun a view on real processes, which no earlier check had done. It did not show there:
one step of about 95 s on the old code left the writers slowed, and why was not looked into.

**Cause.** A run that had finished no step for 60 s counted as stuck and not as slow, so its writers were let loose. But a run that is behind takes ever longer steps.

**Fix.** A run is stuck only if it has taken in no input for that long.

**Test.** `OverrunTest.itStaysOverrunThroughAStepOfMinutesUnlessItTakesInNothing`. It needs the new method, so it was not run without the fix.

**Cost.** One reading of the clock for each pass of range 0.

## The runs

Two writers through two gateways, and one view of `power` and `ln` over `numeric`, on two workers. The machine had 32 cores at a load of 45 to 120. One run each, and three of the last row.

| writers, rows a second | flagged after | slowed to | then |
| --- | --- | --- | --- |
| 7,000 | 12 s | 2,400 to 4,600 | Level after 39 s. The limit rises, and the lag saws between 1 and 10 s. |
| 6,000, with the view made under that load | 24 s | 2,400 to 3,500 | Level after 63 s. The fill and its catching up slowed nobody. |
| 6,300, with both workers killed | 15 s | 1,600 to 3,700 | The new fill slowed nobody. They were slowed again once it had caught up as far as it could, and the run ended 60 s behind. |
| 6,300, beside a quick view | 27 s | not at all | The slow view was moved out, and was 54 s behind after two minutes. The quick one stayed under 0.2 s. |
| 30,000 | 15 to 36 s | under 70, for 50 to 120 s | One run was level after 117 s. Two ended after 120 and 240 s, while the view was still on rows from before the limit. |

**A view that was moved out slows no writer.** That was so in the last release, and the manual didn't say it. The developer changed it, and the lead had that undone: one runaway view would slow its sources to
nearly nothing, and so harm the neighbours that it was moved out to spare. The exemption lasts only while the runs of its old group remember the eviction. A slow view that never shared a group does slow writers.
