# A sink disowned its rows once the key's columns had changed

**Found by** a model testing [the written keys](../sink-written-keys.md), which caused it. `testing/bugs/hang/migration-of-a-keys-type-makes-a-sink-disown-its-rows.py` and
`testing/bugs/promise/sink-refuses-its-table-once-a-column-of-the-key-is-dropped.py`.

**How it showed.** A column of the key was dropped or got another type, and the sink said that no sink had written its rows.

**Cause.** The hashes are of the keys' text, so none matched any more.

**Fix.** After such a change, the digest's count of rows vouches for them. If all rows were renewed too, one must also equal the view's.

**Test.** `TableIntegrityTest.knowsItsRowsAfterAChangeOfTheKeysColumns`.

**Cost.** Whoever alters the key, and also adds exactly as many rows as they delete, loses the added ones.
