# The slot made `pg_upgrade` fail

**How it showed.** After a clean shutdown of a busy primary, `pg_upgrade` refused the slot, which had not confirmed the last commits.

**Cause.** A primary that shuts down ends every session but those that stream, and waits for them. Freshet checks the catalog behind each batch on another session, so it took that one's end for a failure, and left.

**Fix.** If a new login is told that the server is shutting down, the last batches are logged unchecked, and so confirmed. No moment falls in them, and the next connection looks for DDL before it gives any.
A batch that needs the catalog to be understood still ends the stream, and so does a copy in progress, which would take its chunks for checked.

Confirming without logging was rejected: every restart of a busy primary would then have cost a new snapshot.

**Test.** `PostgresSlotsTest`.

**Cost.** A shutdown waits for Freshet's log, as it does for any subscriber.

**Later.** The test failed once on a machine at a load of over 100, and kept no logs. By reading, one cause could be the login that asks whether the server is shutting down: it had one second, was repeated four times a second,
and a single timeout ended the stream. A refused login now needs no second one, and a server that has announced its shutdown gets five seconds. An election among the capture nodes during a shutdown still leaves the slot unconfirmed.

## The cause of the test's failures

**Found by** CI, where it failed again, with all 100,003 changes unconfirmed.

The same steps, with the cluster on two cores beside busy loops, failed in six rounds of six. In the three whose logs were read to the end, a capture leader lost an election during the shutdown, and PostgreSQL
logged the stream's end within 0.3 s. In a fourth, a new leader's stream had only just begun. An election takes 200 ms without an answer. PostgreSQL is not the cause: from 17 on, `CheckPointReplicationSlots` saves
`confirmed_flush` at a shutdown, and `WalSndDone` waits for it.

No client can promise what the test asked. The server waits only for a stream that it already has, and takes no new login. [The options](../postgres-unfixable.md#an-election-during-a-servers-shutdown) are worse than the refusal.
So the test keeps its steps and assertions, and runs on a cluster with one node of each role, which can hold no election. It also runs with a quorum, where a shutdown that met an election need not be confirmed.

Two ways to leave the stream were Freshet's own, and are mended.

- After 5 s of silence it asks the server whether the stream is alive, and took the refused login for a no. `PostgresSlotsTest.itOutlastsASenderThatIsSilentDuringTheShutdown` has that.
- After a reset connection, the login that asks about a shutdown still had one second. It has five, like any other.
