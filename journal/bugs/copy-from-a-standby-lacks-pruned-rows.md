# A copy from a standby lacked rows

**How it showed.** A table of 200 rows had 100, for good, after its primary crashed during a copy.

**Cause.** A standby cancels the transactions whose rows a vacuum would remove, but a slot's snapshot is no transaction's until it is exported. Only feedback protects it
until then, and a primary can lose that. By reading, a session that imports the snapshot while replay already waits for the exporter is not protected either.

**Fix.** `PruneWatch` begins an ordinary transaction on the standby before the slot is made, and checks after the copy that it is still alive. It sees no more commits than the
slot's snapshot, so any vacuum that could harm the copy would have ended it. Replay could wait for that transaction while the slot waits for replay. So it begins again whenever
replay stands still for a second, and the slot must then start after it.

**Test.** `PostgresHistoriesTest.aCopyFromAStandbyThatReplayedAVacuumUnderItIsTakenAgain`.

**Cost.** One more connection to the standby during a copy, and a copy that may have been harmed is taken again.

Considered and not built: copying from an ordinary snapshot, and choosing the backlog's edits by transaction id. A standby's `pg_current_snapshot()` does not list what is running.
The transaction is not begun on a primary, where `CREATE INDEX CONCURRENTLY` could wait for it while the slot waits for a writer behind that.
