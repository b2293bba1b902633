# A new partition with an identity index failed its table's views

**Found by** a model testing as a new user would (`promise/new-partition-with-an-identity-index-fails-the-views`).

**How it showed.** A partitioned table with no key was published through its root. Once a partition came whose replica identity was an index, the table's views failed with `55000`.

**Cause.** Such a partition sends only that index's columns of an old row, and a table with no key stores its rows under a digest of all their columns. A partition's own key was used only if changes came under its own name.

**Fix.** `SharedKey` makes those columns the table's key, if every partition has a unique index on them and they include all that choose a partition. That is just when PostgreSQL would let the table declare it.

**Test.** `SharedKeyTest`, and `PostgresEvidenceTest.aKeyThatEveryPartitionKeepsServesThroughTheRoot`.

**Cost.** The table is copied afresh when it gets that key. Two more queries describe it.

**Left.** [A key that partitions may share, or that one lacks](../postgres-unfixable.md#a-partition-with-its-own-identity-published-through-its-root).
