# `go-on` didn't know a voter that had joined after its cluster file was copied

**Found by** a model testing the operator's tools.

**How it showed.** Through an older copy of the file, `go-on --without store-2-3` said that there was no such node, and the shard stayed stopped.

**Cause.** It looked the node up in the file, before it had asked the cluster for its membership.

**Fix.** It asks first, as `replace` does. `fault` still goes by the file.

**Test.** `RestartTest.aDrainIsRunAgainAndABackupOutlastsANewShard`, not run without the fix. `promise/go-on-does-not-know-a-voter-that-joined-after-its-file.py` failed before, and passes.

**Cost.** None.
