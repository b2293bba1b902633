# A view of a huge row went from replica to replica

CI found it: `MemoryTest.aRowOfNearlyTheLargestSizeIsUpdated` timed out on its read.

**How it showed.** On a saturated machine, 3 of 3 clusters left the view four commits behind for 25 s, though both replicas had them. Both replicas kept reading and encoding their log.
My first guess was the test's known slowness in the stores, but an unrelated view was fresh throughout.

**Cause.** A replica's loop is silent while it makes an answer of many megabytes. After 175 ms of that the reader moved to the other replica, which had to start the same answer, and then moved back.

**Fix.** From the second time that a reader leaves a replica for its silence, the silence that it allows doubles, until an answer comes. The same three clusters then answered in under 3 s.

The first version counted every move, and stopped at 11 s. A second model, writing its test, found that a longer answer still never came.
Now that only silences count, a reader allows at most about as long again as it has waited, so it needs no cap.

**Test.** `ReplayGateTest`. Without the fix no slow answer arrives in it, and the first version fails for an answer of 30 s. The script of this name passes, but shows the bug only on saturated cores.

**Cost.** If a third replica in turn falls silent during one read, leaving it takes twice as long, and so on.

**Suspected,** by reading. While no other replica can serve, a link that is silent for 2 s is made afresh, which would start an answer of over 2 s again too. Doubling that time would keep a reader on a dead link for as long as an outage had lasted.
