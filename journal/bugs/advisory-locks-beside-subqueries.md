# Beside a subquery or a writer, a query still took the wrong advisory locks

**Found by** a model testing [the first fix](advisory-locks-follow-no-rows.md), whose test had no subquery and no table.

| Script in `wrong/` | Cause | Fix |
| --- | --- | --- |
| `advisory-lock-on-a-subquerys-rows-is-never-taken` | Two projections were merged, and the unread call lost, before `ActingCalls` saw the plan. | One with such a call is not merged. |
| `advisory-lock-in-a-scalar-subquery-is-taken-for-each-row` | A subquery's value is computed for each outer row, and the first fix had begun to count those. So this was its regression. | An uncorrelated value with a call is computed below the join. |
| `advisory-lock-under-a-limit-beside-a-subquery-takes-every-row` | Only a filter right below a limit was tried row by row. | `Hoisted` brings calls up through filters, projections, and the joins of subqueries. `EXISTS` gets a limit of one. |
| `advisory-lock-is-kept-for-a-row-that-the-query-does-not-give` | The query is run again after each call, and each run read the tables anew. | `KeptInputs` gives every run the first one's rows. |

For the last, no call may be part of a table's own filter. That also lets a transaction's lock be a condition on a table, which was refused.

**Weighed and dropped.** To read at one moment needs no memory, but a transaction that writes must see its own rows at the primary. To give back the locks that the last run didn't need would undo no other effect, and beside a fast writer no run would be the last.

**Test.** `ActivityTest.aQueryTakesEachLockThatItsRowsCallForAndNoOther` and `aQueryKeepsItsRowsWhileItWaitsForTheirLocks`.

**Cost.** Such a query holds its input in memory. As in PostgreSQL, it no longer sees what was committed while it waited for a lock.

**Left.** Input of over a 32nd of the gateway's heap, or 256 MB, is still read anew for each run.

The next test found [more of the kind](advisory-lock-in-exists-or-a-union-takes-other-rows.md).
