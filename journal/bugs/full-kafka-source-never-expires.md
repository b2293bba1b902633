# A full Kafka source never let its rows expire

**Found by** a model testing Kafka sources.

**How it showed.** After one burst past the quota, the source stayed stopped long after all its rows were due.

**Cause.** Expiry rode on the stream's batches, and a full source takes none.

**Fix.** Each try that finds the source full first closes its connection, and makes the due steps at positions of its own. It doesn't while the disks are nearly full, since deletes take room there first.

**Test.** `hang/full-kafka-source-never-lets-its-rows-expire.py`.

**Cost.** None.
