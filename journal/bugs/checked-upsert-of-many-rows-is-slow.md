# A checked upsert of many rows is slow

Script: `timed/checked-upsert-of-many-rows-is-slow`. Found by a model testing [one moment for a write](../one-moment-for-a-write.md), of which it is a regression.

**How it showed.** An upsert of 100,000 rows from a view took 11.7 s, where 0.4.0 took 2.8 s, and one of 300,000 passed a timeout of 35 s. In the script it took 7.7 to 9.3 s, and a plain insert 0.9 to 1.7 s.

**Cause.** A profile showed the primary decoding and compiling a statement for each row, and the gateway writing those to its disk. A lookup that gives only a digest never counted as a repeat of the last,
and lookups alternated with writes, so that neither was weighed as a repeat.

**Fix.** Such lookups repeat like any statement, and a call's all go ahead of its writes. An earlier attempt had made only the second change, and gained nothing.

**Test.** `MixedReadsSimulationTest.anUpsertOfManyRowsRemembersItsStatementsOnce`, which counts no time.

**Cost.** None was seen.
