# A topic took JSON's null and SQL's for one key

**Found by** a model testing the sinks. `testing/bugs/hang/topic-takes-json-null-and-null-for-one-key.py`.

**How it showed.** A view that was grouped by `doc -> 'tag'` was never loaded: its sink waited for its key to be unique.

**Cause.** `to_json` writes both as `null`, alone and in an array.

| Option | Verdict |
| --- | --- |
| Refuse a `jsonb` key that may be null | Nearly all of them work. |
| Write `null` with a space | Kafka would see two keys, and a consumer that parses them one. |
| Leave out a member that is SQL's null | It changes the commoner key, and drops a column from it. |
| **Add a member with the column's text, where it has JSON's null** | Every other key stays as it was. |

A holder of 0.4.0 would write the old key beside the new, so this begins with cluster version 6. The progress says which form the topic has, and the raise makes the sink load once.

**Test.** `TopicIntegrityTest.tellsJsonsNullFromSqls`, which failed before, and the probe `sink-upgrade.py`.

**Cost.** At the raise, such a key gets a tombstone, and its row comes again under the new key.
