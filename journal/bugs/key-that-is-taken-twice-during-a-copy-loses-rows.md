# A key that was taken twice during a copy lost rows

**Found by** a model testing PostgreSQL sources (`wrong/keys-renumbered-during-a-snapshot-lose-rows`).

**How it showed.** While a first snapshot was still at another table, one transaction dropped a table's key, ran `SET id = id + 1` and added the key again. Of 100 rows the view had 1, for good.

**Cause.** The evidence compared only the key's columns, and relied on the log to notice a key that is taken twice. The log does for a whole table. While a part is copied it can't tell a taken key from a row that a chunk has brought, and overwrites it. That held for every kind of copy: a snapshot, a new table, a partition beside its table, and a table that is set aside.

**Fix.** A description now has the oid of the index behind each leaf's key, and that is part of the segment's layout. A copy that is under way starts again when its part changes, so it never runs across a time in which the key was not enforced. A table that is whole is not copied for it.

**Weighed and dropped.**

- *Have `Confluence.change` report a misfit.* That can't be complete. Insert a second row under a key, delete the first, and add the key again: if neither has been copied yet, the stream shows an insert and a delete of one key, and the chunk's row is then dropped as deleted. The test has that case. It would also have changed what a logged command does.
- *Copy a table afresh whenever its key's index changes.* `REINDEX CONCURRENTLY` gives an index a new oid, and routine upkeep would have frozen a big table's views.

**Test.** `PostgresEvidenceTest.aKeyThatIsTakenTwiceDuringACopyLosesNoRow`, and the step "keys taken twice" of `PostgresSequencesTest`.

**Cost.** One stored field for each leaf, from cluster version 6. A copy that is under way at that raise, or at a `REINDEX CONCURRENTLY` of its key, starts again.
