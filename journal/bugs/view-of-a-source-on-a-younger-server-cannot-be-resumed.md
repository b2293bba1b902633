# A view of a source on a younger server could not be resumed

Script: `promise/view-of-a-source-on-a-younger-server-cannot-be-resumed`. Found by a model testing an earlier release.

**How it showed.** A source and its view were made again on a server with a shorter log. `AFTER` gave `72000` until that log had passed the old one.

**Cause.** A dropped view's tombstone knows a source by its name. The refusal was even right, since both views can publish one position.

**Fix.** The catalog remembers how far a dropped source got. Up to there its successor's frontiers get the entry that a restored cluster's have, so the gateway refuses the old ones. Shards can then forget the source's tombstones.
Swapped names forget its positions too: by reading, their readers could have waited for them for ever.

| Not chosen | Why |
| --- | --- |
| A lower bound on tombstones | A long-lived source covers every position. |
| The entry for every source that is made again | On the same server, frontiers would change their form for nothing. |

**Test.** `HistoryTest.aSourceThatWasMadeAgainIsToldFromTheFormerAsFarAsThatGot` and `ShardTest.aDroppedSourceTakesItsTombstonesAlongButNotItsSuccessors`, which need the new records.

**A view that outlived the source**, by being replaced, kept its own tombstones in the catalog (`promise/view-that-outlived-its-source-cannot-be-resumed`, found by a model reading the fix). The drop now clears those too.
See `ReplacementsTest.aViewThatOutlivesASourceLeavesItsFrontiersToTheGateways`.

**Left**, by reading. The refusal stays for a source that was dropped before version 6, and for a view that is made again after time was set back. Nothing in their frontiers tells the two views apart, as after [a swap](name-that-passed-cannot-be-resumed-until-a-write.md).
