# A backup of a full catalog could not be restored

Script: `lost/backup-of-a-full-catalog-cannot-be-restored`. Found by a tester who had not written the code, on real processes.

**How it showed.** `restore --new-history` of a verified backup ended with "the definitions of all tables, views and roles may take at most 32 MiB".
On a busy machine, 1,200 views over a wide table ended it with "the controller was lost twice while it had this request".

**Cause.** The restore sent the whole catalog as one client's change. The limit that [this round added](big-catalog-kills-the-controllers.md) refused it, though a live
catalog may be bigger: by small changes, or from an earlier release. Below the limit, one huge change held the controller's loop past its election timeout.

**Fix.** The definitions go in pieces of 1 MB, marked as restored, which the limit passes. No gateway runs until the last is in.

**Test.** `BackupTest.aCatalogThatSmallChangesHaveTakenPastItsLimitIsRestored`.

**Cost.** One optional field in the controller's log.
