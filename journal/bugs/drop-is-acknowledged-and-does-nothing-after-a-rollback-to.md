# A drop did nothing after a rollback to a savepoint

Script: `lost/drop-is-acknowledged-and-does-nothing-after-a-rollback-to`. Found by a tester.

**How it showed.** A block dropped a table, another session dropped it and made it again, and the block rolled back to a later savepoint and committed. The table was still there.

**Cause.** The gateway added `RequireNoSuccessor` from its latest catalog. A rollback defines the kept statements again, and by then the id was unknown, so the guard was left out.

**Fix.** The binder adds the guard, in `Preconditions`, so it is part of the statement that is kept. No attempt failed.

**Test.** The three cases of `ReplacementsSimulationTest.aDropConflictsWithASuccessorAfterARollbackToASavepoint` were seen failing without the fix.

**Cost.** None is known. Not timed.
