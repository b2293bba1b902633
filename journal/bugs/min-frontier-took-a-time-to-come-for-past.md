# After the clocks came back, `min_frontier` took a time to come for past

**Found by** a model reading [the journal](../clocks-that-come-back.md), where it was listed as a cost.

**How it showed.** Once `now()` had gone back, a read under `time:` some seconds ahead answered at once, without the rows that fall due by then.

**Cause.** A frontier's entry can't go back, so it stays ahead of `now()`, and the setting was compared with that alone.

**Fix.** The log of moments keeps the widest stretches that the entry has leapt over. No frontier ever had a time in them, so such a time means `now()`. The gateway waits until the latest moment's `now()` has reached it, and then for that moment.

| Option | Why not |
| --- | --- |
| Always wait for the moment's own time | That was the first plan. A client that passes its last frontier back would wait for as long as the leap was, and could get no newer one. |
| Go by whichever of the two numbers is nearer | It needs nothing stored, but is wrong in both directions after a leap of a minute. |

**Left.** A time that frontiers did have while the clocks were wrong counts as reached: the same text is one of those frontiers. And while the clocks are ahead, [nothing can tell](lasting-clock-leap-leaves-now-behind.md).

**Tests.** `ClockSimulationTest.aMinFrontierWaitsForNowThoughFrontiersAreAheadOfIt`, and `wrong/min-frontier-takes-a-time-for-past-after-the-clocks-came-back`.

**Cost.** Cluster version 8, and up to 16 pairs of numbers in the controller's image.
