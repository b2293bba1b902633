# `pg_xact_status` said `committed` for a replacement that was given up

**How it showed.** A transaction replaced one view and then stated another's present definition. Its `COMMIT` was cancelled, the old definition stayed,
and its status was `committed`. A tester who had not written the code found it.

**Cause.** The status followed only the transaction's last request, and one that changes nothing ends at once with no error.

**Fix.** The controller keeps every request that the transaction left pending. It is in progress while any is, and has committed if any switched.

The same tester then found that an abandoned one turned `committed` after 1,024 later replacements, because only a list of that length said otherwise. One that leaves
the list without having switched is now unknown.

**Test.** `ReplacementFatesTest`, seen failing with each fix undone. `aborted-replacement-later-turns-committed` is ok. The first script's one run after the fix, on a busy machine,
did not reach its question: a control's cancel came before the controller's answer, so that `COMMIT` rightly got `40003`.

**Cost.** Two more fields in the controller's checkpoint.
