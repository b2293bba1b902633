# Spilled views used up a gateway's files

**How it showed.** Under a real limit of 1,024 open files, with all its clients connected, a gateway ended while they read 60 views that spilled. The developer found it by trying out
[the limit on connections](gateway-runs-out-of-files.md), whose test only did the arithmetic. The refusals themselves were right.

**Cause.** Each index of each spilled view had a RocksDB of its own, with half a dozen files open, and nothing bounded their number. By reading, an index under 1/256 of the budget never spilled at all.

**Fix.** Past 16, indexes share one *volume*, each with its keys behind the number of its slot. So do small ones. When three quarters of a volume belong to indexes that have gone, the rest move to a new one.

**Rejected.** Deleting the keys of an index that is no longer listed: one that a reader still holds would lose its rows. Packs are written once, so a big index would be written whole at each spill.

**Test.** `ViewContentsTest.manySpilledViewsShareFewFilesAndLeaveThemWhenMostHaveGone`, seen failing when each view gets files of its own, and the script.

**Cost.** Four bytes in each key on a gateway's disk, and up to four times the room for what is shared.
