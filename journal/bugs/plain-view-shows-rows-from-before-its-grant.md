# A plain view showed rows from before its reader was let in

**How it showed.** A model testing live queries made a table of closed depots, a plain view that hides their loads, and a new role. The role got a hidden row by resuming one position back, or just by subscribing while replicas lagged.

**Cause.** Only a name that had meant something else had a place among the positions. A new view's query could be run on any rows that were still kept.

**Fix.** The catalog notes [where each right to a plain view began](../births.md).

**Test.** `HiddenRowsSimulationTest`, [the script of a migration](../../testing/bugs/security/made-up-frontier-shows-rows-that-the-grants-own-transaction-hid.py), [`made-up-frontier-shows-rows-from-before-a-plain-view`](../../testing/bugs/security/made-up-frontier-shows-rows-from-before-a-plain-view.py) and [`new-plain-view-shows-hidden-rows-while-replicas-lag`](../../testing/bugs/security/new-plain-view-shows-hidden-rows-while-replicas-lag.py).

**Cost.** It needs cluster version 8. Such a grant takes one more moment, and its role waits while the views beneath are behind the grant.

**Also shown by** `security/earlier-time-shows-rows-from-before-a-grant` and `security/new-reader-of-a-plain-view-sees-old-rows-while-a-standby-lags`.
