# An error in a savepoint left its settings in force

**How it showed.** A tester ran `SET` after a `SAVEPOINT`, and then a statement that failed. PostgreSQL reports the savepoint's value by ParameterStatus with the error. Freshet reported it only at `ROLLBACK TO`.
The script found a worse form: an `idle_in_transaction_session_timeout` that was set inside the savepoint still ran, and ended a session that PostgreSQL keeps.

**Cause.** `Transactions.abort` only marked a block that has a savepoint as failed, and left all undoing to the rollback.

**Fix.** The error also takes the settings back to the latest savepoint. A failed block can only be rolled back to that one or further, so nothing that is undone can be wanted again. Its work and cursors still wait for the rollback.

**Test.** `TransactionsTest.anErrorBringsBackTheSettingsOfTheLatestSavepoint`, which failed without the fix. The script is `error-in-a-savepoint-leaves-its-settings`, and it alone tries the timeout.

**Cost.** One more reference in each savepoint. Nothing was timed.
