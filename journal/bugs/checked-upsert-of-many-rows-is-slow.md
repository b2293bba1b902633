# A checked upsert of many rows is slow

Script: `timed/checked-upsert-of-many-rows-is-slow`. Found by a model testing [one moment for a write](../one-moment-for-a-write.md), of which it is a regression.

**How it showed.** An upsert of 100,000 rows from a view took 11.7 s, where 0.4.0 took 2.8 s, and one of 300,000 passed a timeout of 35 s. In the script it took 7.7 to 9.3 s, and a plain insert 0.9 to 1.7 s.

**Cause.** A profile showed the primary decoding and compiling a statement for each row, and the gateway writing those to its disk. A lookup that gives only a digest never counted as a repeat of the last,
and lookups alternated with writes, so that neither was weighed as a repeat.

**Fix.** Such lookups repeat like any statement, and a call's all go ahead of its writes. An earlier attempt had made only the second change, and gained nothing.
A lookup then took 16 keys in place of one. Each row is one run of the script on a busy machine, at a load of its own, so only the ratios say anything.

| build | plain inserts, s | upserts, s |
| --- | --- | --- |
| before, under the profiler | 1.7, 1.0, 0.9 | 9.3, 7.9, 7.7 |
| lookups that repeat | 2.1, 1.1, 1.3 | 2.8, 2.6, 2.2 |
| and 16 keys in each | 2.2, 1.0, 0.8 | 3.1, 1.6, 1.8 |
| the same, under the profiler | 2.3, 2.0, 1.9 | 3.5, 3.7, 2.8 |
| 0.4.0, just before that | 2.3, 1.3, 2.3 | 2.4, 3.0, 2.6 |

The script wants the best upsert under twice the best insert. The third row misses that, and 0.4.0 barely keeps it.

**Test.** `MixedReadsSimulationTest.anUpsertOfManyRowsRemembersItsStatementsOnce`, which counts no time.

**Cost.** By the last two rows, the check still adds about a quarter.
