# Four rare statements differ from PostgreSQL's (open)

**How it shows.** The developer found the first by written queries, and a tester who had not written the code found the next two. Another found the last.

| Statement | Freshet | Cause |
| --- | --- | --- |
| `INSERT ... SELECT ... ON CONFLICT DO UPDATE` that moves a row to a key which a later row has | Updates it again, where PostgreSQL gives `21000` | The source sees each row as a statement of its own, and the query only numbers the keys that it gives |
| A date column past the year 294276, compared with a timestamp | `22008` | The date is cast. Only literals are spared that. |
| `GROUP BY` the primary key of a followed table whose replica identity is another index | `42803` | The catalog has only the identity |
| `coalesce(2, a) + 1`, or a `HAVING`, under `ROLLUP (coalesce(2, a))` | Takes the key for NULL in the subtotal, where PostgreSQL takes it for 2 | PostgreSQL folds the key to a constant, and Freshet doesn't |

**Tried.** Nothing was built. The first needs the source to remember a statement's keys across calls, and the third needs the primary key in the catalog. The fourth was found last, and not tried.

**Test.** `bugs/sql/rare-statements-differ.sql` and `bugs/wrong/grouping-by-a-primary-key-that-is-not-the-identity.py`, expected to fail.
