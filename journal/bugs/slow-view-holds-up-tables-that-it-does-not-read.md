# A slow view held up tables that it doesn't read

**Found by** a model testing [the fix that let a moved-out view slow writers](view-that-was-moved-out-slows-no-writer.md). `testing/bugs/promise/slow-view-holds-up-tables-that-it-does-not-read.py`.

**How it showed.** A costly view read a table that got two rows a second. Another table of its source was cut from 78 rows a second to 8, for good, while the view's lag grew.

**Cause.** The throttle counted and slowed all of a source's rows alike, as in 0.4.0, which spared only views that had been moved out. The view seemed to get through the other table's rows too.
Each cut of those lowered its seeming rate, and so the next limit, down to the floor of 10 rows a second. The two rows that cost anything always fitted under that.

**Fix.** Only the tables that an overrun view reads are counted and slowed. A gateway keeps each tick's rows by table (`CommittedRows`), since it learns only later which matter.
One view may read both kinds of table. So a moved-out view is also left behind if it can't take the floor's rate, or loses 10 s more on commits that were slowed.

**Rejected, on paper.** A limit for each table: that of a table which is seldom written would be near zero, and its next few commits would wait for 30 s each.

**Test.** `PaceTest.aTableThatTheViewDoesNotReadIsNeitherSlowedNorCounted` and `writersAreLetGoOnceAViewThatWasMovedOutLosesGroundThoughTheyAreSlowed`. They need the new parameters, so only the script was run without the fix.

**Cost.** A lookup for each table that a commit writes. It was not timed.
