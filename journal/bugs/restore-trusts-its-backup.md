# A restore trusted its backup, and deleted first

Scripts: `restore-takes-rows-of-another-backup`, `restore-of-a-damaged-backup-destroys-the-view-stores`.

**How it showed.** A file of rows from another backup was restored without a word, and a view showed a shipment with no order.
One changed byte in a store's copy replaced all three healthy voters, and no view of the shard answered again.

**Cause.** Nothing tied a backup's files to each other, and nothing read a store's copy before it was put in place.

**Fix.** A backup ends with `SHA256SUMS`, and reads its rows back before it reports success. A restore verifies each part that it uses.
It verifies the staged copies of the stores, not their originals, and switches only then. A backup of an earlier release has no
checksums, so its stores are not used: the shards start empty, and their views are computed again.

**Tests.** `WholeBackupTest` changes, cuts short and removes every file in turn. `RepairTest.aNewHistoryIsWholeOrDoesNotServe`
mixes two real backups. `KeptFolderTest` restores the backups of both releases, both ways.

**Cost.** A backup is read twice more, and a restore hashes each copy. Backups have version 3, which earlier releases refuse.
All shards now go back together, where they went one after another.

**What remains.** Two backups of an earlier release that were mixed can't be told from one.
