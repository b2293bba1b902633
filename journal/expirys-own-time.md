# Expiry's own time

**The problem.** Expiry went by the time of `now()` in views. That must follow a leap of the clocks in the end, since a true leap and a false one look alike, and it can come back. A delete can't.
[A clock that was ahead for 40 s emptied a table](bugs/wrong-clocks-expire-rows-early.md). But deleting late is harmless, so expiry need not choose between the two readings: it can take the earlier.

Options were judged by argument.

| Option | Verdict |
| --- | --- |
| Count rules of expiry as readers of the time | Both scripts would pass. But a leap of an hour is then followed after 30 s, and a year's after a day. It is only a longer wait. |
| Follow a leap once it has lasted as long as it is big | A clock that is a minute ahead for two minutes deletes a minute early. |
| Catch up at twice the pace | Rows go early by as long as the clocks are wrong. |
| Count the controller's ticks, which lag is measured on | They take an outage's length from the wall clocks when no uptime tells it, and voters pass that on with no record of what was guessed. |
| Believe the clocks about an outage, and about nothing else | A boot is just when clocks are most often wrong. |
| **A clock that gains only what was measured, and an operator's word for the rest** | Chosen. |

The leader logs a mark each second while any table expires. A mark is a lower bound on the true time whenever it is read, so a voter takes the greater of its own count and the mark. The first design logged
an offset from a count that each voter kept from its own start. Two voters' counts then differ by their ages, and a failover would have leapt by that. So marks carry an *era*, and a new era replaces the count.

**While no table expires,** the clock follows the cluster's time, after the long doubt, and each new leader starts it afresh. Otherwise a laptop that was off every night for a month would give its first rule weeks of lateness.

**Going back.** At first the clock never went back while a table expired, since the earlier of two times was taken anyway. A model testing the fix showed that one which had begun a year ahead then guarded against no leap, for good
(`lost/clock-that-was-ahead-once-lets-a-later-leap-expire-rows`). It now follows clocks that have been behind it for 8 s. If those were the wrong ones, expiry is late until an operator accepts the time.

**What it costs.** When all voters' machines are off together, expiry is late by that long until `freshet accept-time`. It gains a thousandth on its own, so that elections and clocks of slightly different paces need nobody:
a reboot of a minute is made up in 17 hours. Under wrong clocks that thousandth is the most by which rows go early, 40 ms in the scripts. One log entry a second.

**What remains.** Clocks that are wrong when the first rule is made, as in a restore, or when an operator accepts them. Nothing earlier is there to compare them with. Before the version is raised nothing is logged, so each new leader starts from the cluster's time.
