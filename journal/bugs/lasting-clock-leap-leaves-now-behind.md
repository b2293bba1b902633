# A lasting leap left `now()` behind, and a start on a wild clock left it ahead

Scripts: `lasting-clock-leap-leaves-now-behind`, `start-on-a-wild-clock-leaves-now-ahead`, and one that is open: `clocks-that-are-all-wrong-leave-now-ahead`.

**How it showed.** After a true leap of three hours, views over `now()` needed three more to catch up. A tester who had not written the code found that, by reviewing
[the fix that caused it](long-clock-jump-leaves-now-ahead.md). After a start on a clock that was a day ahead, they stood in the future for a day. That fix had left this open.

**Cause.** The controller had only its voters' wall clocks to go by. It never believed them while it ran, and always believed them when it started.

**Fix.** Three kinds of evidence, in `MomentClock`, `TickNote` and `MachineClocks`.

- *Uptime.* Each voter notes in its folder what the monotonic clock showed at some uptime of its machine. Unless the machines have all booted again, that measures an outage.
  What the wall clocks claim beyond it is a leap like any other.
- *Other machines.* When the voters' median is over 2 s from the time, the leader reads the voters' clocks and those of eight other nodes, with one vote for each machine.
  Time leaps, or slows down, only as far as most machines bear out. They also judge an outage that no uptime measures. They can hold a leap back, and never cause one.
- *How long it lasts.* A leap is followed whole once it has lasted 10 s for each hour of its size, and 30 s at least. Only the part that has lasted all that time is followed.

A tester who had not written the code found that a tie held time back: with two machines, one that ran only workers and was an hour slow kept `now()` an hour behind (`one-slow-worker-machine-holds-now-back`).
For the first time it now takes a majority to overrule the voters. [Later ties hold a leap back](one-wild-clock-of-two-leaves-now-ahead.md). `MachineClocksTest` was seen failing without that.

**What has no fix.** Take two runs in which every clock of the cluster leaps three hours ahead. In one the leap is true and stays. In the other it is put right after some time *t*.
Until *t* no node can tell them apart, so it does the same in both. If it has followed by then, the second run's `now()` is ahead and may not go back (P4, P17). If it has not, the first run's is
three hours behind, with every clock right. That holds for any *t*, so one of the two must fail. A reboot of every voter's machine, with most machines' clocks ahead, is in the same way just an outage.

The two scripts are these runs, with *t* = 45 s. One must have the row by then. The other must not have it 10 s later, with no write between, and its query `due < now()` only gains rows as time goes on.
So passing both takes a view's time back, whatever the mechanism. A second developer checked this afresh, and found no way round.

The last fix failed the first run, and this one fails the second: a cluster whose clocks are all right must become right, and all of them being wrong is a fault that is not survived.
**So a case that the last fix had closed is open again:** all clocks ahead by an hour for 40 s, say. `long-clock-jump-leaves-now-ahead` still passes because a day is doubted for four minutes.
The rate of 10 s an hour is not derived from anything. It is the longest doubt at which three hours are followed after 30 s, as they were before the last fix.

**Rejected.**

| option | why |
| --- | --- |
| The median of all machines' clocks as the time | Workers with wrong clocks could then throw `now()` ahead, which they never could. |
| Following at once when several machines agree | One bad time server sets them all. |
| Doubting an outage that no uptime measures | Views over `now()` would be stale after every reboot, with every clock right. |
| The hardware clock as a witness | Setting the time often sets it too. Not tried. |
| The kernel's word that its clock is synchronised, a followed PostgreSQL's clock, or a time server | Each is one more clock. One bad time server sets them all, and the two runs are again alike. Not tried. |
| Making the views again by themselves once the clocks are back | A reader of the name would see its frontier go back (P4), and every subscriber would be cut off, on the word of clocks that have just been wrong. |
| Letting `now()` go back while the frontier's `time` goes on | They are promised to be the same. |

**Tests.** `ClockSimulationTest`. Its old tests moved only the voters' clocks, which the other machines now outvote, so they move every node's. The one that expected time to gain on a wild
clock now expects it to stay right. The two that stood for an outage by moving the clocks now move the uptime too, or cut the power. Seven of its 15 cases failed without the fix.
The four scripts of fixed clock bugs are ok, in one run each. No real machine was suspended or rebooted.

**Cost.** A true leap of a day takes four minutes to follow, and one of a week 28. A restart no longer shortens that, unless the machines boot again. Dropping the views and creating them again does.
After a reboot of the voters' machines, the first moment waits for a round of readings: up to 1 s if a node is silent, and 5 s if most are.
There is a new file `clock` in a controller's folder, a protocol `wall-clock`, and version 3 of `controller/clock`. Nothing is sent while the clocks agree with the time.

## `AFTER` on a view that is made again once time has been set back

The earlier review suspected `72000` here, and a run on real processes showed it: the dropped view's tombstone is in the future, and covers the new view's frontiers. It ended with the next commit to the view's source.
A view without `now()` that was made again in the same run did exactly the same, as the manual says it may.

It was left so. Time passes the same values twice, so both views may really publish one frontier. Forgetting such tombstones would turn a refusal into a rare wrong resumption. To be exact, the controller would have to
keep the stretches of time that it has skipped, and every mirror to know them.
