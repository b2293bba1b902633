# After a wrong clock, fresh positions were refused or not fresh

Scripts: `lost/restore-under-a-wrong-clock-makes-later-backups-unrestorable`, `wrong/second-loss-after-a-wrong-clock-uses-positions-again`. Models reading the code suspected both, and another showed them.

**How it showed.** After one restore under a clock that was a year ahead, the cluster's backups were refused for a year. After one accepted loss under such a clock, the next loss used positions again.

**Cause.** Fresh positions began at the microseconds since 1970. Where the known ones were beyond that, a restore gave up, and a source took the next one.

**Fix.** Both call `FreshPositions.after`. If the clock is not beyond the last known position, it goes 2^40 beyond that position, plus the clock modulo 2^40.

| option | why not |
| --- | --- |
| The stride alone | Two restores of one backup, or two returns to one copy, would get the same positions. |
| Always the greater of the clock and the stride | Under right clocks a later restore of an older backup could begin lower than an earlier one, whose frontiers would then wait and not be refused. |

Positions could still meet if the right time passes a wrong clock's range within the very microseconds that its forgotten commits number.
A chart's restore takes its first position from its secret. If that is too low, the refusal now says which to use.

**Test.** `FreshPositionsTest`.
