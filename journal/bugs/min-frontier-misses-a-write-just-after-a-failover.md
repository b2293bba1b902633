# A read under `freshet.min_frontier` missed its write just after a failover

**Found by** the model that wrote the earlier fix, by reading. `wrong/min-frontier-misses-a-write-just-after-a-failover` shows it.

**Cause.** A failover that erases log gives its positions to other commits. Gateways went by what the capture leader had last reported of that. A report is up to 350 ms old, a gateway that heard none went on after 2 s,
and a leader that was elected during the next snapshot knew nothing of it.

**Fix.** This was the third bug of its kind, so nothing is reported any more. The first read under a new position asks.

- The leader has its lead confirmed, and asks every listed server. It gives no answer while a primary has restarted and not yet proved its history.
- The positions that a snapshot leaves behind are logged with it.
- Only a statement that reads the source waits, and a session asks once for each value. Questions that come together share one round.

| Option | Why not |
| --- | --- |
| Wait for a fresh moment | A standby that lags by 30 s would delay reads under positions that views have long had. |
| Gateways ask the servers | Each would need connections to them, and the log's history. |
| Also wait while no primary answers | Sessions that pass on the frontiers that they have seen could not read at all during an outage of PostgreSQL. |

A model testing this promoted a standby just after a cut, while its lookout still waited on a lost connection (`wrong/min-frontier-misses-a-write-on-a-standby-that-was-cut-off`). If no primary answers, each silent server now gets a new login too.

**Test.** `HistoryChecksTest`, and the assertions of `PostgresRestoresTest` and `PostgresWaitsTest`.

**Cost.** Such a read takes a round of the capture nodes and four queries on each server. It waits while its gateway reaches no capture leader, and for up to 5 s when the primary has just fallen silent, and then for as long as a login takes to fail.
During a snapshot of a server that has restarted, a read under any earlier position waits for its end. Nothing is checked before version 6.

**Left.** A promoted server that Freshet [can't reach](../postgres-unfixable.md#a-promotion-that-freshet-cant-see).
