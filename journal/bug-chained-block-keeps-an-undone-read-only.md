# `AND CHAIN` keeps a `READ ONLY` that was undone

**How it showed.** A tester ran random sessions on both servers. After `BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN` a write gets `25006`, where PostgreSQL writes. So it does after an error in a block with no savepoint.

**Cause.** `Commands` copies the block's modes before anything is undone. PostgreSQL copies them once the savepoints, or the error, have undone their settings.

**Fix.** None was tried. It is a refusal, and loses nothing.

**Test.** `bugs/promise/chained-block-keeps-an-undone-read-only.py`, which is expected to fail.
