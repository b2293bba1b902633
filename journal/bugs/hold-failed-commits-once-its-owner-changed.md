# The hold failed the application's commits once its owner changed

**How it showed.** A tester found that about 30% of an application's commits in PostgreSQL failed with 42501, after `INSTALL HOLD` by a table's
owner and then by a superuser, or after `REASSIGN OWNED` from the superuser who had installed it.

**Cause.** The triggers' functions are `SECURITY DEFINER` and name the gate, so their owner needs the use of the schema. The second install gave the schema
to the source's role, which took that from the first installer. `REASSIGN OWNED` gave the functions to a role that never had it.

**Fix.** The schema stays with an owner who is no superuser and has such functions in it. And a function that can't reach the gate lets the commit go on, while
`take()` says that it could not take the hold. No answer depends on the hold. Nobody gets a new privilege. Functions that are installed already are not replaced, except `take()`.

**Failed attempts.** None. A grant by name was rejected, since it keeps its role from being dropped.

**Test.** Two in `HoldTest`, which gave 42501 before, and `testing/bugs/promise/hold-fails-the-applications-commits-once-its-owner-changes.py`.

**Cost.** A subtransaction that writes nothing, in each commit that sets the trigger off. It was not timed. After such a `REASSIGN OWNED` the hold has no effect until it is removed and installed again.

`hold-has-no-effect-after-its-owner-changes` shows what is left after `REASSIGN OWNED`, and is expected to fail.

**A bug that this caused.** Another tester found that `DROP SOURCE` could no longer remove a hold whose schema had stayed with its installer (`drop-source-leaves-a-hold-that-it-used-to-remove`).
The schema now passes on if the installer is in the source's role (`theSourcesRoleRemovesAHoldThatOneOfItsMembersInstalled`). After two installs by different roles it must stay, so that case is open.
A hold that is left behind, with a notice, is better than failed commits, so the fix stays.
