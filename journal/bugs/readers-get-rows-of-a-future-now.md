# Readers got the rows of a future `now()`

Scripts: `clocks-that-are-all-wrong-leave-now-ahead`, `wild-clock-that-also-wrote-the-cluster-file-leaves-now-ahead`.

**How it showed.** Every clock was hours ahead for 45 s, and was then put right. A view of what is overdue kept a row that was due in two hours, with a
lag of 119 ms. Only `waiting_for` said that anything was amiss.

**The kind.** Six earlier fixes each made it harder for a wrong clock to be believed. None can make it impossible: until they are put right, clocks that
are all wrong look like clocks that are right. However time gets ahead, though, the controller knows once the clocks are back. So this fix is on the way out.

**Fix.** Each pulse tells gateways whether the time of moments is over 2 s ahead of what the voters' clocks and most machines' show, and what they show. A
gateway gives `55000` in place of any rows, read or subscribed to, whose frontier has a later time. A new leader says that it is unsure until it has read the
clocks, and the last word then stands. A gateway that has had no word goes by its own clock.

**Rejected.** Going by the gateway's clock always: one slow clock would then refuse right answers. A flag without the clocks' time: a gateway that was cut off
would refuse for good, and a view that was made again just after the time had been set would be refused until the next pulse.

**Tests.** `ClockSimulationTest`, which expected the wrong row and now expects the refusal, also through restarts. Both scripts accept that refusal, and still fail on a wrong row.

**Later.** [Views now come back by themselves](../clocks-that-come-back.md), and both scripts require that.

**Left.** The voters read each other's clocks once a second, so such rows are shown for up to about 2 s after the clocks are put right.
