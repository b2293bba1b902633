# Keys of grouping sets that simplify alike, and a `RANGE` frame over a key

**How it showed.** The developer's random queries had shown windows over two such keys, and a tester who had not written the code found the subquery and the frame.
Of about 3,900 new random queries that aim at these forms, 365 differed, among them some with `ORDER BY` and `DISTINCT`.

| With keys such as `p` and `p = true` | PostgreSQL 18.6 | Fix |
| --- | --- | --- |
| A subquery that names `p` | Reads the first of the two | The first key takes over the column's identity, so the subquery needs no rewriting. |
| `ORDER BY` the later key | Sorts by the first | So does Freshet. The written key breaks ties. |
| A window's argument, if only one of the keys is in every set | Reads the key that is written | Above a window, such keys are not alike. |
| A window's partitioning or order, or `DISTINCT`, by the later key | Sorts by the first, and compares neighbours by the later | Refused with `0A000`, unless the two are in the same sets. |

The last row has no answer to copy. Which rows are neighbours depends on how the sort leaves ties, and the results break SQL's own rules: one partition had rows that count 1 and rows that count 4.
No attempt was made to reproduce that sort. Where PostgreSQL fails with `XX000`, Freshet answers.

**The frame.** A `RANGE` offset wraps the order's item in a cast. The item was only looked for in it if the call had edges, which `rank()` has not, and a constant had been folded into them.
The item is now a column of its own until the keys have been matched (`Windows.standIn`).

**Failed attempts.** Taking the first key for every sort broke queries where only one key is in every set. Telling those apart everywhere then broke a window's own items, which are computed below it.

**Casts.** A tester who had not written the code found that keys which differ only by a cast that changes no value, such as `v` and `v::text`, differ in a window too (`keys-alike-by-a-cast-that-changes-nothing`).
`Simplified` keeps such casts, so the refusal didn't see them. It now does, for either key, though some of those queries were answered rightly. Of 420 such queries and controls, 144 are refused and none differs.

**Test.** Lines of `answers.sql` and `unsupported.sql`, which failed before. Of 8,702 random queries, 347 are refused, 23 fail in PostgreSQL, 16 differ only in ties, and the rest agree.

**Cost.** The refusal. A stored view is spared it, and goes on by the key that is written.
