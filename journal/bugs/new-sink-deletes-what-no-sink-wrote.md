# A new sink deleted a user's rows and records

**Found by** a model testing the sinks. `testing/bugs/lost/new-sink-empties-a-table-that-once-had-a-sink.py` and `new-sink-deletes-others-records-from-a-topic-that-once-had-a-sink.py`.

**How it showed.** A sink was dropped, and its table or topic was put to other use. A new sink took it without a word, and deleted all that was there.

**Cause.** Any sink's progress of the same table or topic counted as ownership of its contents. The [earlier fix](../sinks.md#a-namesake-lost-its-rows) had covered only namesakes.

**Fix.** [A survey](../sink-surveys.md) of what is there now: a digest for a table, and each record's header for a topic. A sink never sends a tombstone for another's key, even in its own topic. `START` refuses a refilled target too,
and a table from which another inherits is refused, since a repair deleted the heir's rows.

**A wrong guess.** The first draft let equal keys vouch for a table whose columns had changed. A namesake with the same ids would have passed, so it must also be the same table.

**Test.** `TableIntegrityTest.refusesATableThatItsUserHasRefilled`, `TopicIntegrityTest.aNewSinkRefusesRecordsThatCameAfterAnEarlierOne`, and the seeded test of each class. All failed before.

**Cost.** A table whose progress and digest are both gone is refused. Neither witness was enough: see the sequels for [tables](load-deletes-rows-that-no-sink-wrote.md) and [topics](sink-takes-a-copied-header-for-its-own.md).
