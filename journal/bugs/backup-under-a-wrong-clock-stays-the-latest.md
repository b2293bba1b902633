# A backup under a wrong clock stayed the latest

Script: `lost/backup-under-a-wrong-clock-stays-the-latest`. A model testing the operator's tools found it.

**How it showed.** One backup was taken with the command's clock a year ahead. A restore from the prefix then took that one, and `--keep` deleted later ones in its place.

**Cause.** Backups were ordered by their names, which begin with the command's time.

**Fix.** A backup lists the shelf first, and ranks after all of its cluster's. Only if its own time would not do that does its name get a suffix with one that does.

| option | why not |
| --- | --- |
| Number them in the catalog | It needs a new version, and a cluster that is put back from a copy gives out old numbers. |
| Number them all in their names | 0.5.0's commands, which may run beside these until the raise, would see none of them, and theirs would have no place in the order. |
| Name it by the later of the two times | For a year every backup would have a false date, by which operators choose. |
| The store's own times | Another clock, and copying a bucket changes them. |

A clock still says when an unfinished backup is abandoned. A wrong one can so fail a backup that is being written, but only once a later one is whole.

The same model showed that `--every` slept for as long as a clock had been ahead, if that was put right during a backup (`hang/scheduled-backups-stop-when-the-clock-is-put-right`). It now sleeps for one period at most.

**Test.** `ShelfTest.noClockDecidesWhichIsTheLatestOrIsPruned`.

**Cost.** One more listing for each backup.
