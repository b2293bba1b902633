# A read under min_frontier doesn't wait for a view that will go on (open)

Script: `promise/min-frontier-does-not-wait-for-a-view-that-will-go-on`. Found by a tester who had not written the code, twice, with a control that passes.

**How it shows.** The rows that had stopped a view were deleted. A read of that commit gave `54000` after 1 s, and the view had it 27 s later. The release waits, as P23 says.

**Cause.** `51a008b2` fails every read past a stopped view's frontier, on purpose: the lead had listed that wait as a bug, wrongly. It also replaced a case of `StoppedViewSimulationTest`, and the tester judged the new one less strict than P23. Both should be undone.

**Tried.** Nothing yet.
