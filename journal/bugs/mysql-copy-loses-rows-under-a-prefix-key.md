# A copy lost rows under a key that is a prefix

**Found by** a model testing what was only suspected, after another had seen such copies scan the whole table for each chunk.

**How it showed.** A table with `PRIMARY KEY (street(8), id)` was copied with 21,469 of its 40,000 rows, and said `streaming`. One whose key began with an `ENUM` or `SET` was read over 20 times.

**Cause.** Chunks were bounded by comparisons of whole values. MySQL cuts such a bound to the prefix for its range, and a prefix sorts otherwise where a letter expands. It has no ranges at all for enums and sets.

**Fix.** Such keys are taken from the index with `HANDLER`, which compares as the engine does. Their rows are looked up in the same snapshot, and the two counts must agree (`KeyWalk`). Each row is now read twice, but also sent twice.

| Option | Verdict |
| --- | --- |
| Leave such tables out | Every key over `TEXT` is a prefix. |
| One query for the whole table | It can't resume, and DDL waits for all of it. |
| Rows straight from `HANDLER` | It gives floats with six digits, and no invisible columns. |
| `IN` lists for enums | They give ranges, but `EXPLAIN` showed a sort of all the rest once only the last label was left. |

Our first lookups took many keys at once, and a model testing the fix found that the server then scans the table if a value is longer than its prefix. Those keys now get a query each, sent together.
It also found that an empty label makes two keys look alike, so such a key goes by ranges.

`HANDLER` can't show an invisible column of the key either. Such a table is compared with no index, which is right and slow.

**Tests.** `MysqlTablesTest.aCopyHasEveryRowUnderAnyKey`.

**Shown by** `lost/mysql-copy-loses-rows-under-a-key-that-is-a-prefix`, `hang/mysql-key-that-begins-with-an-enum-is-never-copied`, `hang/mysql-key-with-an-empty-label-is-never-copied` and `hang/mysql-copy-under-a-prefix-key-scans-the-table-for-each-few-rows`.
