# A spilled map's first snapshot lost rows

Also `snapshot-of-a-spilled-table-loses-rows`, `view-filled-from-a-spilled-table-stays-wrong`,
`gateway-copies-a-spilled-view-without-its-deleted-rows` and `cursor-over-a-view-loses-rows-that-were-deleted-and-put-back`.

**How it showed.** A backup, a fill, a long read or a gateway's copy of a view lacked rows that were changed while it was read. There was no error.

**Cause.** A map takes its changes as whole files, and RocksDB gives a file sequence number 0 when it overlaps nothing and no snapshot
is open. So the snapshot after a map's first spill had number 0, which a compaction takes for no snapshot: it dropped the versions
that only that snapshot saw. The simulator's double has no compactions.

**Fix.** A map that opens at number 0 first writes the deletion of an empty range, which uses up a number and changes no entry. That
covers new maps, copies, and maps that an earlier release saved at 0. It then checks that the number has moved.

A replica may have copied its tables from such a snapshot, so on upgrading each copies them again (`BigReadsTest`), and keeps its log.
That test at first passed without the copying, because its own update wrote the lost row back.

**Test.** `DiskMapModelTest` holds the real map and the double to one model, with snapshots open across compactions, copies and saves.
Without the fix the real map fails three of its four seeds. The fourth takes a snapshot of the empty map first, which also moves the number.

**Cost.** One unlogged write when a map is created.
