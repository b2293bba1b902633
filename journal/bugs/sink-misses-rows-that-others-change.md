# A sink missed what others did to its table

**Found by** a model listing the known issues, and for the rest by a model testing the sinks.

**How it showed.** A row that somebody updated, deleted or added stayed so until a change met it. A column that was dropped and added again stayed null. Once the key's index was dropped, a key was written twice. The sink was current throughout.

**Cause.** It checked its progress row and the table's storage, and nothing else.

**Fix.** [An audit](../sink-surveys.md#is-a-table-still-right) against a digest, and a fingerprint of columns and unique indexes that each transaction requires. A load counts its staged rows, and deletes second rows with a key before it builds the index.

**A failed attempt.** The statements that keep the digest change rows inside a `WITH`, which PostgreSQL refuses for a table with a `DO ALSO` rule. 0.4.0 had written such tables. They now get a plain statement between two queries.

**Test.** `TableIntegrityTest.repairsRowsThatNoChangeMeets`, for a small and a big table, `writesNoKeyTwiceOnceItsIndexIsDropped`, and the seeded test. All failed before. `writesATableThatHasRules` guards the other way.

**Cost.** See the design. An edit is unseen until the next audit.

**What was left, until [the guard](../sink-guard.md).** `wrong/sink-counts-as-current-until-it-finds-anothers-edit.py` shows that gap, and stays open. To close it, the edit itself would have to fail, or to clear the frontier. Only a trigger or the table's rights can do that.
A sink may have no more than the right to write the table, and its owner can pass either by. A trigger for the tables that a sink does own was not built: a user's statement would lock the rows and the progress in the opposite order to the sink's.
