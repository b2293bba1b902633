# A read under min_frontier doesn't wait for a view that will go on

Script: `promise/min-frontier-does-not-wait-for-a-view-that-will-go-on`. Found by a tester who had not written the code, twice, with a control that passes.

**How it shows.** The rows that had stopped a view were deleted. A read of that commit gave `54000` after 1 s, and the view had it 27 s later. The release waits, as P23 says.

**Cause.** `51a008b2` fails every read past a stopped view's frontier, on purpose: the lead had listed that wait as a bug, wrongly. It also replaced a case of `StoppedViewSimulationTest`, and the tester judged the new one less strict than P23.

**Fix.** A read under `min_frontier` waits again, as long as the view shows anything. A read at a moment (a read-only transaction, a join) had the same fault, since the manual says that it waits too.
Undoing that whole would have let it wait for ever, though it never asked to. So without `min_frontier` it waits for one try that began after it, and fails with `54000` if that stops.

**Test.** `aReadThatWaitsForALaterFrontierOfOneThatIsShownGoesOnWaiting` is back as it was. It, `minFrontierWaitsThroughTriesThatFail` and `aReadAtAMomentWaitsForOneThatWillGoOn` were seen failing without the fix.
`aReadAtAMomentFailsOnceAnotherTryHasStopped` keeps the answer that `51a008b2` gave a transaction, without its limit of 3 s. The script's read gave the row after 28 s.

**Cost.** With no `statement_timeout`, a read under `min_frontier` waits for as long as the view is stopped, as in the release. A read at a moment gets its error after a rest of 30 s to 5 minutes, not after 1 s.
The gateway looks twice a second, so by reading it can miss a shorter try, and then waits for the next.
