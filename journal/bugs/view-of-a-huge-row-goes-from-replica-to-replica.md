# A view of a huge row went from replica to replica

CI found it: `MemoryTest.aRowOfNearlyTheLargestSizeIsUpdated` timed out on its read.

**How it showed.** On a saturated machine, 3 of 3 clusters left the view four commits behind for 25 s, though both replicas had them. Both replicas kept reading and encoding their log.
My first guess was the test's known slowness in the stores, but an unrelated view was fresh throughout.

**Cause.** A replica's loop is silent while it makes an answer of many megabytes. After 175 ms of that the reader moved to the other replica, which had to start the same answer, and then moved back.

**Fix.** From the second move without an answer on, the silence that a reader allows doubles, up to 11 s. The same three clusters then answered in under 3 s.

**Test.** That test and the script of this name, which show it only on saturated cores. No simulation has it.

**Cost.** If a third replica in turn falls silent during one read, leaving it takes twice as long, and so on.
