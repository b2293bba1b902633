# A wrong clock left now() in the future

**How it showed.** The clock was a day ahead for 3 s. Views over `now()` then stood a day ahead, with no lag and no reason.

**Cause.** Time in moments followed the median of the voters' clocks at once, and may never go back. On one machine the median is no protection.

**Fix.** `MomentClock` follows a leap forward only once it has lasted 30 s, and keeps the monotonic clock's pace meanwhile. While it doubts, or stands ahead of
the clocks, `waiting_for` says so.

**Test.** `ClockSimulationTest.aBriefLeapLeavesTimeAlone`.
It was seen failing with the fix undone.

**Cost.** After a true leap, as when a machine wakes, `now()` in views is behind for 30 s. [Longer leaps](long-clock-jump-leaves-now-ahead.md) were fixed later.
