# A repeated cascade succeeded while a sink's commit was on its way

**Found by** a model testing the sinks' fixes. Scripts in `testing/bugs/lost`: `repeated-cascade-succeeds-while-a-sinks-commit-is-on-its-way.py` and `another-roles-sink-ends-a-doubt-without-fencing-the-commit.py`.

**How it showed.** `DROP MATERIALIZED VIEW IF EXISTS ... CASCADE` gave `40003` for a sink, and succeeded when it was repeated. The target then got a row.
So it did after a `DROP SINK` of a name that had been reused, or once another role's sink had the table.

**Causes.** The binder found an unfinished run only by its sink's name, and only while no sink had that name. And any claim of the target ended the doubt, though another role may have its own table of progress, and then fences nothing.

**Fix.** A run's record lists what went with the sink: the views, functions, tables, schemas and sources beneath it, and their owners (`EndedRuns`).
Each statement that can drop a sink notes what it names, whether it finds that or not (`DroppedNames`), and its commit waits for the runs that match.

A claim or a release ends only runs of its own role. For another role's, the gateway waits out the lease, and then asks with the new login whether any transaction has locks on both the table and another table of progress.

**Rejected, on paper.** Having every `CASCADE` wait for every run in doubt: one lost target would fail unrelated drops for a day. Letting only the same role end a doubt: a role that is gone for good would leave no way out.

**Test.** `TableIntegrityTest.noRepetitionOfADropSucceedsWhileACommitIsUnanswered`, which failed before. `DroppedNamesTest` has each kind of statement.

**Cost.** A field in a record of cluster version 6. Another role's sink ends a doubt after 8 s, where it did at once. While a run is in doubt, the drop of a namesake gives `40003` too.

## Open: a restart before the raise

`testing/bugs/lost/repeated-drop-after-a-restart-succeeds-before-the-raise.py`. Until the raise, gateways keep the same records in memory, so a repeated drop now waits there too. A gateway that has restarted has lost them.
The catalog must stay as 0.4.0 reads it, and in that form a dropped sink leaves neither its name nor its target, and a stopped one looks like one that never ran.
A file on the gateway would not reach a gateway that was down at the time, or has lost its disk. Refusing to end a sink until its target is reached would make one whose target is gone impossible to drop. Neither was built.
