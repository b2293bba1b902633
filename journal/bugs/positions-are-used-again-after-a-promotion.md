# A promotion gave positions that views had reached to other commits

**Found by** a model testing the clients and connectors (`wrong/min-frontier-misses-a-write-after-a-promotion`, `hang/promotion-that-loses-no-commit-stops-the-source`).

**How it showed.** The promoted standby lacked only an open transaction's log. The source stopped until somebody filled the new log. Meanwhile a read under the position of a new commit answered at once, without it.

**Cause.** A frontier is the end of the primary's log, and a bare number. The new timeline uses the numbers after its fork again.

**Fix.** The leader tells gateways which positions have been given up, also when a restore has stopped the source. A `freshet.min_frontier` among them is raised to just past them, so the read waits for the new history. And after a promotion that lost no commit, Freshet fills the log itself, with messages that it rolls back.

**Weighed and dropped.** An offset for each timeline would spare the snapshot too, but users compute positions from `pg_current_wal_lsn()` alone. A frontier at the last commit would never reach such a position on an idle server.

**Test.** `PostgresWaitsTest.aPromotionThatLosesOnlyAnOpenTransactionsLogNeedsNoOperator`, and an assertion in `PostgresRestoresTest`.

**Cost.** One field of a source's status. Up to 1 GB of log. A read under an old frontier within that range waits too.

**Left.** Such a promotion still takes a new snapshot. A read could still be answered before a gateway had heard, until [gateways began to ask](min-frontier-misses-a-write-just-after-a-failover.md).

## The position of an asynchronous commit

The manual told users to take `pg_current_wal_lsn()`, and admitted that it is too early after an asynchronous commit. `pg_current_wal_insert_lsn()` never is. But it can point just behind a page's header, where no record ends, and on an idle server a read would wait for ever. A gateway now takes such a position for the page's start, and the manual has that function. `PostgresWaitsTest.thePositionOfAnAsynchronousCommitReadsItEvenAtAPagesHeader` shows it.

## A gateway's first read

Each of a gateway's loops connects to a source's leader at its first use, so its first read had heard of no such positions. A model testing the fix found that (`wrong/first-min-frontier-on-a-gateway-misses-a-write-after-a-failover`). That read now waits for the leader's first report, though for 2 s at most, since views must be readable without capture. `PostgresRestoresTest` asks a second gateway.
