# A sink took records with a copied header for a sink's

**Found by** a model testing [the surveys](../sink-surveys.md), which caused it. `testing/bugs/lost/new-sink-empties-a-topic-whose-records-carry-a-sinks-header.py`.

**How it showed.** An application passed a sink's headers on to its own topic. A new sink took that topic, and deleted every key.

**Cause.** The header `freshet.frontier` was the whole proof.

| Option | Verdict |
| --- | --- |
| Require a progress, as 0.4.0 did | A sink that has lost its progress never goes on, and copies in a topic that once had a sink still pass. |
| A header with the topic's name | A mirror may keep the name. |
| **A header with a hash of the topic's id, the key and the value** | No copy has the right one. The progress keeps the offsets below which 0.4.0's records lie. |

A topic that is moved together with its progress is known by the id in that.

**Test.** `TopicIntegrityTest.takesNoRecordForASinksBecauseItHasItsHeaders`.

**Cost.** 30 bytes a record. `CREATE SINK` and `START` refuse a topic with records of 0.4.0 whose progress is gone, as 0.4.0 did.
