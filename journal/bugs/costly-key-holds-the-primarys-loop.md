# A costly key holds the primary's loop

Script: `hang/costly-key-holds-the-primarys-loop`. Found by the developer, by reading, during [the work on held loops](../held-loops.md).

**How it showed.** With `WHERE id = ($1 ~ '...')::int`, the primary answered nobody until it had the value, and was unseated meanwhile.

**Cause.** Conditions and assignments were metered, but not the values that a key or an indexed column is looked up by.

**Fix.** `RowFinder` takes those through the same detour. No attempt failed.

**Test.** `StatementsTest.commitsOvertakeAReadWhoseKeyIsCostly`, for a key and for an index.

**Cost.** One more metered call for each statement that has a key.

## It still held up long transactions

Script: `promise/read-by-a-costly-key-holds-up-writers-of-other-tables`. Found by a model testing that fix.

**Cause.** The lane set a read aside only once it had its candidates, so one that computed its key kept the lane.

**Fix.** Such a read leaves the lane too. Once it has its keys, its request starts again with them, through the usual checks. If its workspace was a kept one, the gateway is first asked for the earlier steps.

**Rejected.** Going on where it stood: it would read rows that are newer than its earlier answers. Reading an image from before the wait: indexes have none.

**Test.** `StatementsTest.soDoWritesThatScan`.

**Cost.** If others want the lane meanwhile, the transaction's earlier steps run once more. A write keeps the lane, whichever of its expressions is costly.
