# A MySQL primary had other rows than its log said

**Found by** the model that wrote the proofs of MySQL's history, in listing what they leave out.

**How it showed.** Freshet kept the old primary's rows after the promotion of a replica that had skipped a commit before the snapshot. It showed a row that a crash had taken, if syncs were switched off while it was away.

**Cause.** Logs were compared only from the snapshot on, and the setting only before and after an outage.

**Fix.** A replica's earlier log is searched for skips, and its promotion then costs a snapshot. Tables that were written unseen before a crash are copied.
[The design](../mysql-proof.md#rows-that-no-log-vouches-for) has the cost, and what is left of both.

**Tests.** `MysqlTablesTest`, `wrong/promoted-mysql-replica-that-had-drifted-goes-unnoticed.py` and `wrong/mysql-that-stops-syncing-unseen-and-crashes-keeps-lost-rows.py`.
