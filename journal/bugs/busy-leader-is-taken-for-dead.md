# A busy leader is taken for dead

Script: `timed/thousands-of-new-views-unseat-the-controller`. Found by [a study of a thousand workers](../thousand-workers.md).

**How it showed.** Creating 6,000 views cost the controller 10 elections, with no fault. [A huge row](huge-row-unseats-its-primary.md) and [a big restore](restore-of-many-postgres-views-unseats-the-controller.md) had done the same,
and [a request that stalled every leader](request-is-blamed-for-leaders-that-live.md) was taken to six of them.

**Cause.** We expected one stall with a fault of its own. A profile of one voter showed none: of 1,311 samples of its loop, 289 were in rounds of placement, 228 in encoding and 130 in checking the changes.
Each is linear, and a batch of 1,000 views is one turn. The loop that did such work also sent the pulses, so 350 ms of it looked like death, and the successor began the same work again.

**Fix.** It was the third bug of its kind, so life no longer depends on the length of a turn. Each voter has a second loop (`BusySignal`). While the first is 100 ms late and still uses CPU time, that tells the other members so,
and they count it as a pulse or an echo. A member that is paused, cut off or blocked sends nothing. Nor does one whose turn has lasted 5 s.

The script then had no election. Each figure is one run on an overloaded machine, the first under the profiler.

| option | verdict |
| --- | --- |
| Announce each kind of long work, as for huge rows | It must be foreseen, and it delays a real failover for seconds afterwards. |
| Send every pulse from another thread | A loop that hangs on its disk would lead for ever. |
| Cut the controller's work into slices | Not built. It would mend one kind. |

**Test.** `FailoverTest.aLongTurnCausesAnElectionOnlyIfItIsBlockedOrEndless`.

**Cost.** A thread that wakes 20 times a second, and two links, for each voter from cluster version 6 on. A leader in an endless loop is replaced after 5 s in place of 350 ms.
A turn of over 1.8 s outlasts its writers' leases, so they get `57P03`. A collector's pause stops both loops, and can still cause an election.
