# STOP succeeded while a commit was on its way

**Found by** the developer, by reading [the last fix](commit-arrives-after-drop-sink.md). `lost/commit-reaches-a-topic-after-its-sink-was-stopped.py` then showed it.

**How it showed.** A relay held a sink's commit back. `STOP` could not reach the broker, warned, and succeeded. The topic then got a record.

**Cause.** The statement waited out a deadline. But Kafka has none for one request, a paused server keeps none, and a commit that waits for a standby is past it.

**Fix.** Each gateway notes the last commit that it has sent for a sink, and whether that was answered (`LastCommits`). A statement that can't fence the target asks them all, once the holders' lease has run out (`Endings`).
It succeeds if the last holder has had its answer. Otherwise it goes on trying the fence for 20 s, and then gives `40003`, as a `REVOKE` does that a gateway has not heard of. A repeated `STOP` is judged the same way.

A gateway that is silent, or has started again, may have been a later holder. That counts as doubt, unless the target is a PostgreSQL server that is down.

**Rejected, on paper.** Waiting for ever: a target that is gone for good would hang its `DROP`. `40003` whenever the fence fails: a changed password is the usual reason to drop a sink, and nothing is in doubt then.
A short timeout for Kafka's transactions: a repair is one transaction, of any length.

**What was left.** The doubt was only in memory, so [a repeated statement could succeed](repeated-stop-succeeds-while-a-commit-is-on-its-way.md).

**Test.** `TableIntegrityTest.aStopDoesNotSucceedWhileACommitIsUnanswered`, and `LastCommitsTest`.

**Cost.** A new protocol between gateways. Until the cluster's version is raised they can't be asked, so every fence that fails gives `40003`.
