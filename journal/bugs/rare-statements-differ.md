# Four rare statements differed from PostgreSQL's

**How it showed.** The developer found the first by written queries, and a tester who had not written the code found the next two. Another found the last.

| Statement | Freshet gave | Cause | Fix |
| --- | --- | --- | --- |
| `INSERT ... SELECT ... ON CONFLICT DO UPDATE` that moves a row to a key which a later row has | A second update, where PostgreSQL gives `21000` | The source saw each row as a statement of its own, and the query only numbered the keys that it gave | The source keeps the statement's stored keys in a map that spills. The numbering is gone. |
| A date column past the year 294276, compared with a timestamp | `22008` | The date was cast. Only literals were spared that. | Comparisons convert by functions that put such a value between the timestamps and infinity. So do `ANY`, `ALL`, and a timestamp that a zone takes out of range. |
| `GROUP BY` the primary key of a followed table whose replica identity is another index | `42803` | The catalog had only the identity | It has the primary key too. When that is dropped, the table's views are planned again. |
| `coalesce(2, a) + 1`, or a `HAVING`, under `ROLLUP (coalesce(2, a))` | NULL in the subtotal, where PostgreSQL has 3 | PostgreSQL simplifies the key first | A key that simplifies to a constant is that constant, except as the first result that is written so. Of keys that simplify alike, the first stands for the others within expressions. |

**Failed attempt.** The first version of the last fix differed on 24 of 2,500 random queries. All but one had no rows, where PostgreSQL has NULL for the constant too, since it takes it from a row of the group.

That fix also broke windows, which the random queries lacked: a tester who had not written the code found that `PARTITION BY` such a key no longer saw its NULL
(`window-over-a-simplified-rollup-key`). A window's items are now whole entries, as those of `ORDER BY` are. Random queries with windows then showed that above one, PostgreSQL doesn't take `NOT a >= 2` for the key `a < 2` if every set has `a`.

**Not matched.** With a window over two keys that simplify alike, such as `p` and `p = true`, PostgreSQL 18.6 often fails with `XX000`. Otherwise its counts can fit neither key: they look as if it sorted by one
and divided by the other. Freshet partitions by the key that is written. The tester also found that PostgreSQL's subqueries read the first of two such keys, where Freshet's read the column that they name. That was not tried.
Both were [settled later](keys-that-simplify-alike.md). Of 1,800 random queries with windows, 34 failed in PostgreSQL, and 24 had other rows, all with two such keys.

A tester who had not written the code also found that a window with a `RANGE` offset doesn't see the NULL of a key that simplifies to a constant. By reading, `Windows.byValue` leaves an item with no columns as it is.
No fix was tried: it finds the item in the frame's edges by equality, which can't tell a constant item from an equal offset. That reading missed half of the cause, and the case was fixed with those two.

**Test.** Lines of `writes.sql`, `answers.sql` and `sessions.sql`, and `PostgresEvidenceTest.aPrimaryKeyThatIsNotTheIdentityDeterminesTheOtherColumnsWhileItLasts`. Each file, and that test, failed before. Both scripts pass.

**Cost.** One more stored field, and one more parameter for each row of a write from a query.
