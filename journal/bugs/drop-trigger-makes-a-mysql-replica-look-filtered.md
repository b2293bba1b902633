# `DROP TRIGGER IF EXISTS` made a MySQL replica look filtered

**Found by** a model that tried to break the proofs of MySQL's history. No release had it.

**How it showed.** After a migration with that statement, a sound replica's promotion cost a snapshot.

**Cause.** A replica logs an empty transaction for it if the trigger isn't there, and the ledger counts empty ones to find filters.

**Fix.** The statement counts as empty on every server, since it changes no table. It costs nothing. A first version had a pattern of its own, which missed two kinds of comment (`promise/commented-drop-trigger-makes-a-mysql-promotion-cost-a-copy.py`).

**Tests.** `MysqlTablesTest.aTriggerThatWasNeverThereCostsAPromotionNoCopy` and `promise/drop-trigger-if-exists-makes-a-mysql-promotion-cost-a-copy.py`.
