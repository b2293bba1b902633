# A commit took effect after a drop that could not log in

**Found by** a model testing [an earlier fix](sink-writes-after-its-drop.md). `testing/bugs/lost/commit-arrives-after-drop-sink-when-the-login-is-refused.py`.

**How it showed.** The sink's role had lost its login, which is a usual reason to drop a sink. The holder's `COMMIT` was waiting for a lock, and changed the table after `DROP SINK` had returned.

**Cause.** The lease limited when a commit was sent, but not how long it took. PostgreSQL runs deferred checks inside `COMMIT`.

**Fix.** The holder runs those first, and sets the server's idle timeout to 3 s. Only then does it ask its lease. It also closes a connection that is writing when the lease lapses, which ends the retries of Kafka's client.
The statement waits for the lease and the 3 s.

**What was left.** Kafka has no deadline for one request. That had [a fix of its own](stop-succeeds-while-a-commit-is-on-its-way.md).

**Test.** `TableIntegrityTest.commitsNothingAfterADropThatCouldNotLogIn`.

**Cost.** One more round trip in each transaction. A drop that can't reach its target takes 8 s. A server that is more than 3 s away gets no commit.
