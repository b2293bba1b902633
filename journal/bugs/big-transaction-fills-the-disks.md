# The disk was checked only when a statement had ended

Also `small-delete-refused-on-a-full-disk`, which was the same check.

**How it showed.** One `UPDATE` filled each primary's disk in turn. On nearly full disks, a `DELETE` of one long row was refused.

**Cause.** A big transaction spills as it runs and is logged in pieces, with no look at the disk. The exception for small deletes also wanted them small in bytes.

**Fix.** The lane checks at every turn and every piece. A delete of up to 2,048 rows passes if this disk can log it. At first any transaction in pieces had to fit the primary's own disk, and `RandomFaultsTest` rightly failed: one voter's full disk must not refuse writes. That now goes only for those of over 16 MB.

**Test.** `BigStatementsTest.aTransactionThatOutgrowsTheDisksIsRefused` and `aFewRowsCanBeDeletedFromNearlyFullDisksHoweverLongTheyAre`.

**Cost.** A transaction of over 16 MB is refused while the primary alone is short of disk.

**Upgrading.** A cluster that the script had broken on 0.2.0, with all three voters stopped, started with the fix, kept its rows, and took a write and a new view. That was tried once.
