# A sink with a new key was held by its old index

**Found by** a model testing the sinks. `testing/bugs/hang/sink-with-a-new-key-is-held-by-its-old-index.py`.

**How it showed.** A sink that was made again with a wider key waited for ever "for its key to be unique".

**Cause.** The earlier sink's index stayed, and any `23505` was taken for a repeated key of the view.

**Fix.** A sink names its index `freshet_key_...`, and a claim drops one that is on another key. 0.4.0 left the name to the server, so its index can't be told from a user's: `CREATE SINK` refuses that table and names the index.
Once the holder has counted the view's keys, a conflict is reported as the target's refusal.

**Test.** `TableIntegrityTest.dropsTheIndexOfAnEarlierKey`, which failed before.

**Cost.** Dropping the index locks the table for a moment.
