# A partition's passing identity mixed up rows

**Found by** a model testing [partitions' shared keys](new-partition-with-an-identity-index-fails-the-views.md) (`wrong/partitions-passing-identity-mixes-up-rows`). It shows with a declared key too, and in 0.4.0.

**How it showed.** A migration gave a partition another replica identity, renumbered its rows, and put the identity back. Through the root, rows kept each other's long values.

**Cause.** Such an update has no old key. Only the identity of the relation that sends a change was checked, and that is the root.

**Fix.** The stream describes the partition too. If that identity lacks the key, the table is copied afresh.

**Test.** `PostgresEvidenceTest.aPartitionsPassingIdentityIsNoticedThroughTheRoot`.

**Cost.** That copy.

**Left.** It goes by the columns' names, so it misses a migration that also renames the key.
