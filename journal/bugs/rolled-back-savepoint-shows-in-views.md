# Rows of a savepoint that was rolled back

**How it showed.** A view had 1,559 rows where PostgreSQL had 1. In `one-flipped-bit-in-a-spooled-transaction-changes-a-row`, one bit of a file turned 1,000,000 into 9,000,000.

**Cause.** Both came from taking a big transaction before its end. PostgreSQL 18.6 sends no Stream Abort for a subtransaction that it spilled before it streamed it, and the
files in which the capture leader kept such transactions had no checksum.

**Fix.** Streaming is off, and the files are gone. The server sends only what has committed.

**Test.** `PostgresChangesTest.aSavepointThatWasSpilledAndRolledBackLeavesNothing`. `PostgresTablesTest` now checks that its big transaction was spilled by the server, where it checked that it was streamed.

**Cost.** A transaction beyond `logical_decoding_work_mem` waits on the decoded server's disk, and crosses the network only after its commit. Not measured.

Streaming has since [come back, with proof of each savepoint's outcome](../postgres-big-transactions.md).
