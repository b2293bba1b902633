# Readings that nobody answered

**How it showed.** After a standby had been stuck for five minutes and was replaced, the source said `streaming` and no view moved.

**Cause.** `ALTER SOURCE` starts a new feeder, which had not heard of the open readings. With 1,024 open the probe sends no more, and only a new one would have had them judged. The first guess was that the snapshot forgot them.

**Fix.** They are all answered when the feeder is replaced.

**Test.** `ReadingsSimulationTest.readingsThatAreOpenWhenASourceIsAlteredGetAVerdict`.

**Cost.** None.
