# ALTER SOURCE ... SET overwrote a RESYNC

A tester suspected it. `testing/bugs/lost/alter-source-overwrites-a-resync.py` then confirmed it.

**How it showed.** A `SET` waited for its server while a `RESYNC` was acknowledged. The `SET` then put back the older count of resyncs, and the source took a third snapshot.
By the code, a follower that had not yet seen the `RESYNC` would have lost it, and a `RESYNC` could likewise undo a `SET`. The script shows neither of those.

**Cause.** `SourceChanges` built the new definition from the catalog that the statement was bound to, and `AlterSource` carries all of it.

**Fix.** Both statements put a new step, `RequireSource`, before their `AlterSource`. It gives `40001` if the definition has changed or is gone, and the gateway runs the statement again, as it does any that stands alone.
`AlterSource` is unchanged, so stored logs replay as before. No attempt failed.

**Test.** `CatalogTest.aChangeOfASourceDoesNotUndoOneThatOvertookIt`, seen failing without the guard, and the script, which also covers the second try.

**Cost.** A `SET` that loses the race checks its servers again, and may repeat its notices. Its log entry holds the definition twice.
