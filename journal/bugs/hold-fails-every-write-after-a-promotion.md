# The hold failed every write after a promotion

**Found by** a model testing the clients and connectors (`hang/hold-fails-every-write-after-a-promotion`).

**How it showed.** On PostgreSQL 17.10, after `INSTALL HOLD` and a promotion, each of the application's writes to a published table failed with `bad magic number in sequence "armed"`.

**Cause.** The sequence that each trigger's condition reads was unlogged. A standby keeps the replayed first page of such a sequence in its buffers until its next restart point, and a promotion copies that page from the disk, where it is still zeros. That is PostgreSQL's fault, and 18.6 doesn't have it, but only the hold puts it in the way of every write.

**Fix.** The sequence is an ordinary one. `INSTALL HOLD` makes an earlier one so too. To choose by the server's version was weighed and dropped: the standby that matters may run another minor release.

**Test.** `HoldTest.theSequenceIsLoggedEvenIfAnEarlierReleaseMadeIt`. The script needs PostgreSQL 17.

**Cost.** Arming and disarming are each a small commit in the primary's log, at most about seven a second, and only while holds are needed. They wait for no standby.

**A bug of the fix.** To make the sequence logged needs a moment with no writer on any table, and that came first. So one long transaction kept a new table from its trigger, as a model testing the fix found (`promise/hold-of-the-last-release-cannot-be-mended-under-load`). It now comes last, and a notice says if it failed. `HoldTest` has that too.
