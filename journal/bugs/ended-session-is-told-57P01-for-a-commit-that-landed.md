# A session that was ended during its commit was told that nothing had been committed

**How it showed.** A model testing writes and sessions called `pg_terminate_backend()` during an extended-protocol `COMMIT`. The driver raised `57P01`, and the row was there, 6 times of 6.

**Cause.** That a commit had landed was known only to the job of its Execute. The session ended before the Sync, and drivers take any error ahead of ReadyForQuery for their statement's.

**Fix.** `UnansweredCommit` lasts from a commit, or a `40003`, until ReadyForQuery has been flushed. Whatever ends the session meanwhile becomes `40003`. That covers the short path for pipelines too, whose earlier answers may still be in the buffer.

**Tried.** Answering the Sync first would give success, but only if it has arrived, and only for this one cause of an end. One rule for every end was simpler.

**Test.** `SessionFactsSimulationTest.itsEndDoesNotDenyACommitThatAwaitsItsSync`, and [`ended-session-is-told-57P01-for-a-commit-that-landed`](../../testing/bugs/wrong/ended-session-is-told-57P01-for-a-commit-that-landed.py).

**Cost.** None.
