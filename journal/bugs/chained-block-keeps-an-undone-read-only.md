# `AND CHAIN` keeps a `READ ONLY` that was undone

**How it showed.** A tester ran random sessions on both servers. After `BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN` a write gets `25006`, where PostgreSQL writes. So it does after an error in a block with no savepoint.

**Cause.** `Commands` copies the block's modes before anything is undone. PostgreSQL copies them once the savepoints, or the error, have undone their settings.

**Fix.** A rollback ends the savepoints before it copies the modes, and a block that has lost its work goes back to those of its `BEGIN`.

**Test.** `RestoredSessionsTest.aChainLosesTheModesThatWereUndone`, and `testing/bugs/promise/chained-block-keeps-an-undone-read-only.py`.
