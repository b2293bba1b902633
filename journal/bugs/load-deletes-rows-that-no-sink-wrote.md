# A sink's load deleted rows that no sink wrote

**Found by** a model testing [the surveys](../sink-surveys.md). `testing/bugs/lost/upgrade-deletes-a-users-rows-from-a-sinks-table.py`, `sink-empties-a-partition-that-is-attached.py` and
`start-empties-a-table-that-was-reused-while-an-old-sink-was-stopped.py`. The finder's scripts were lost, and these were written from their titles.

**How it showed.** Rows that a user had added beside a sink of 0.4.0 vanished at the upgrade. So did those of an attached partition, and of a table that was refilled while 0.4.0 had its sink stopped.

**Cause.** A load deleted whatever the view lacked, once the table as a whole had passed for the sink's. The surveys had made loads commoner. And a sink that 0.4.0 had stopped seemed to hold its table still.

**Fix.** A load deletes only [written keys](../sink-written-keys.md), and names a row that holds it up. A table is held only within one epoch.

**Test.** `TableIntegrityTest.keepsThePartitionThatIsAttachedInPlaceOfItsOwn`, `keepsAnOldRowOfAnothersInATableThatHasNoDigest` and `keepsARefilledTableThatHasNoDigest`.
Three older tests expected a strange row to be deleted. They now require that it stays, that the sink says so, and that the table is equal afterwards.

**Cost.** See the design's page.
