# A load into a new partition stalled its table's views

**Found by** a model testing PostgreSQL sources (`promise/load-into-a-new-partition-stalls-the-tables-views`).

**How it showed.** A job made a partition, and then loaded it in one long transaction. The table's views stood still until that committed.

**Cause.** A primary sends a commit before it shows it, so a chunk waited for everyone who was writing its leaf. Only those who have committed matter.

**Fix.** A table is locked against all writers as it becomes a partition, so its writers commit after the last look that lacked it. The log from there on shows which have, and only those are waited for.

**Weighed and dropped.** `pg_stat_activity` hides other roles' states. `pg_xact_status` says "in progress" while a commit waits for a standby. The stream's own commits would do only for a leaf that has been published all along.

**Test.** `PostgresWaitsTest.aLoadIntoANewPartitionHoldsNoViewUp`.

**Cost.** One more WAL sender for a moment, if a new partition has a writer for over 20 ms. Without one, after a new connection, or past 256 MB of log, the chunk waits as before.
