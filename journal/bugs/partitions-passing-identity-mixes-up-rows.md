# A partition's passing identity mixed up rows

**Found by** a model testing [partitions' shared keys](new-partition-with-an-identity-index-fails-the-views.md) (`wrong/partitions-passing-identity-mixes-up-rows`). It shows with a declared key too, and in 0.4.0.

**How it showed.** A migration gave a partition another replica identity, renumbered its rows, and put the identity back. Through the root, rows kept each other's long values.

**Cause.** Such an update has no old key. Only the identity of the relation that sends a change was checked, and that is the root.

**Fix.** The stream describes the partition too. If that identity lacks the key, the table is copied afresh.

**Test.** `PostgresEvidenceTest.aPartitionsPassingIdentityIsNoticedThroughTheRoot`.

**Cost.** That copy.

**Later.** It went by the columns' names, so it missed a migration that also renamed the key (`wrong/partitions-passing-identity-mixes-up-rows-if-the-key-is-renamed-too`). The stream has no column numbers, and a partition's
columns may be in another order than its root's. But the root is described just before, under the same names, and its columns are known by their places. So the key is now translated through that message, and a root that can't be matched has the table copied.
The test is `aPartitionsPassingIdentityIsNoticedUnderTheKeysName`.
