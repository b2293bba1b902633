# ALTER SOURCE ... SET may overwrite a RESYNC

Open, and a lead only: a tester suspected it, and it has no script and has not been reproduced.

**Suspected cause.** `SourceChanges` builds the new definition for both `SET` and `RESYNC` from the catalog that the statement was bound
to, and `AlterSource` carries all of it. `SET` talks to the servers in between. So it may put back an older count of resyncs, which loses an acknowledged
`RESYNC`, or looks like a new one to a follower that has already taken it. `CatalogEdit` applies an `AlterSource` without comparing it with the present definition.

**Fix.** None was attempted: the session ran out of time. Stored logs must replay as before, so a check must not change what an old `AlterSource` does.
