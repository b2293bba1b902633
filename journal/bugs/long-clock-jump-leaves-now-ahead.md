# A long clock jump left `now()` ahead

Scripts: `long-clock-jump-leaves-now-ahead`, and two that [a later fix](lasting-clock-leap-leaves-now-behind.md) closed, in place of the gain at twice the pace.

**How it showed.** The clock was a day ahead for 40 s. Views over `now()` then stood in the future for a day, as did any that were made later.
The developer found it by reading, after [the fix for short leaps](clock-jump-freezes-now-and-spoils-backups.md).

**Cause.** A leap that lasted 30 s was believed whole, and a frontier never goes back.

**Fix.** After those 30 s, time gains on the clocks at twice the monotonic pace, and falls back to them at a tenth of it. So it is never further ahead than they
have been wrong for. A machine's sleep is told from a leap by `/proc/uptime`. While no view reads the time, it is set outright, also backward, and the `DROP` of the last
such view waits for that.

**Rejected.** A longer doubt only moves the line. A new history of `time` under the same views would take their frontiers back.

**Tests.** `ClockSimulationTest`. The script is ok, in one run. No real machine was suspended.
They were seen failing with the fix undone.

**Cost.** A true leap forward, as when a clock that was an hour slow is set right or a virtual machine is resumed, takes as long to catch up with as it is big.
Restarting all the controller's voters together ends that at once.

**Open.** A start of every voter on a wild clock can't be told from a long outage, at least after a reboot, and following the clock is right for an outage. The views that
exist then can't be brought back. Dropping them and making them again now works.

A tester who had not written the code reviewed the fix, and found three things:

- A leap that stays used to be followed within 35 s, and the old test required that. It is the same input as the wild clock up to the instant when that is put right, so one clock can't satisfy both, and
  the assertion was turned around. That is the second open script. Not tried: following a leap at once if voters on several machines agree on it.
- A view that was replaced by one without `now()`, and then back, could go back in time. An earlier definition now counts as reading the time. Its test was seen failing with that undone.
- After time has been set back, a view that is made again under its old name can get `72000` for `AFTER` its own frontiers, since the dropped one's tombstone covers them. It was [reproduced later](lasting-clock-leap-leaves-now-behind.md), and left so.
