# A sink wrote after its drop had been answered

**Found by** a model testing the sinks. The late commit had been a known issue, with no script. `testing/bugs/lost/paused-holder-writes-after-drop-sink.py` and `testing/bugs/promise/dropped-sink-makes-its-table-again.py`.

**How it showed.** A paused gateway overwrote what the user had stored after `DROP SINK`. One that was cut off made the table again. By reading: a killed holder's Kafka transaction held consumers up for 10 minutes,
and making a table again cleared its rank, so an outranked holder could claim it.

**Cause.** `STOP` and `DROP SINK` changed only the catalog, and a claim made the target before it looked at who held it.

**Fix.** The commit of any transaction that ends a sink, a cascade too, [releases its target](../sink-surveys.md#ending-a-sink) before it answers. A holder asks its lease just before each commit, and the controller before each claim.
The rank outlasts the table or topic.

**A wrong guess.** The release was first to store the ended sink as the holder. A sink that had been refused would then have owned the target at its next `START`. It stores only the rank.

**Test.** `TableIntegrityTest.writesNothingOnceItsDropIsAnswered` and `aHolderThatIsOutrankedDoesNotMakeItsTableAgain`, and `TopicIntegrityTest.aStopEndsTheTransactionThatWasOpen`, which all failed before.
`SinksSimulationTest.aHolderThatHearsOfNoDropStopsWithinItsTermThoughNobodyFencesIt` fails without the lease.

**Cost.** The statements connect to the target. If it is down they take 5 s or more.
