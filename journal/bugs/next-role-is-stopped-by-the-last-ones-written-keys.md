# A role was stopped by another's written keys

**Found by** a model testing [the written keys](../sink-written-keys.md), which caused it. `testing/bugs/hang/next-role-is-stopped-by-the-last-ones-written-keys.py`.

**How it showed.** A sink that was made again under another role waited for good, with "permission denied".

**Cause.** It chose between the shared table and its own by the right to update, but keys are deleted.

**Fix.** Each kind of note names the right that it needs. That costs nothing.

**Test.** `TableIntegrityTest.aRoleThatMayNotDeleteTheWrittenKeysHasItsOwn`.
