# `replace` took an empty folder for proof that a voter's data was gone

**Found by** a model testing the operator's tools.

**How it showed.** One voter came back empty and another had missed nine commits. On a new machine, with an empty folder prepared for the third, `replace --host` succeeded. The source went on without the nine rows.

**Cause.** [The earlier fix](replace-discards-the-only-copy-of-acknowledged-commits.md) skipped its check if the lost voter's folder was empty. It never asked whose machine that folder was on.

**Fix.** The exception is gone. Asking for the machine would not have been enough: a disk that isn't mounted leaves an empty folder on the right one.

**Test.** `RepairTest.replaceKeepsTheOnlyCopyOfACommit` now tries from such a folder. It was not run without the fix. `lost/replace-takes-the-new-machines-empty-folder-for-the-lost-one.py` failed before, and passes.

**Cost.** If a voter's folder really is gone while the others wait for it, the operator runs `go-on` first.
