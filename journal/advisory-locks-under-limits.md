# Advisory locks under limits

## The problem

A call with an effect is [an error until it is made](bugs/advisory-locks-follow-no-rows.md), and it is made once that error reaches the result. So under a limit, the plan is rewritten to raise only the errors of the rows that the limit takes.
That rewriting knew some operators and some limits, and left all others as they were. Each one that it didn't know took every row's lock, in silence:
[a parameter](bugs/advisory-lock-under-a-limit-that-is-a-parameter-takes-every-row.md), [a second limit, an offset](bugs/advisory-lock-ignores-the-outer-of-two-limits.md) and [a recursion](bugs/advisory-lock-in-a-recursion-ignores-the-limit.md).

## The design

`Hoisting` goes down from the outermost limit, by a switch with no default. Each operator passes its calls up, is listed as needing all its rows, or is refused.

| Below a limit | |
| --- | --- |
| Another limit, an offset, a materialized `WITH`, a rank, `WITH TIES` | Each row waits for the first undecided row up to itself. It is a candidate while the least number that it can get is within the limit. |
| A recursion | It pauses at a row that waits. A session's lock is [refused there](bugs/advisory-lock-in-a-recursion-is-taken-once.md). |
| A join | A left row that can't be joined yet goes around it. A subquery is computed only for rows that are decided. |
| `VALUES`, a set function, `GROUP BY`, `UNION ALL` | The calls pass up. |
| A total, another window that sorts or reads all its peers, an uncorrelated `IN`, a join's side of one row, groups that the calls decide | All calls are made, as in PostgreSQL's plans that hash or sort. With an index, PostgreSQL may make fewer. |
| A full join, any other window, an outer join's condition, a correlated recursion | Refused. |

The gateway no longer guesses from a plan's shape what is a limit, or a copy of an outer query. The binder marks both, and a mark that is left in fails the query.

## Options

| | |
| --- | --- |
| One more case for each bug | That had been done four times. |
| Run such queries row by row | It needs a second executor. Not built. |
| Let an inner limit pass up only the rows that it would take if all succeeded | A condition in between can drop the row whose failure would let the next one in, as in `wrong/filter-over-a-limit-with-advisory-locks-loses-rows`. Not built. |
| Treat every limit that is a parameter like an inner one | Built. On 100,000 rows it took over 30 s in place of 12, so a limit that is read to its end keeps the single window. |

`LocksUnderLimitsTest` compares generated queries with PostgreSQL. The first version failed 36 of 400: `VALUES` raised its errors at once and was not known to act, rows that tied before a sort key that waits were all tried, and `WITH TIES` read a second copy of its rows.
A wider run of 1,200 then found `GROUP BY`, and a `LEFT JOIN LATERAL` with its own limit. Before the change, that run had 272 queries with too many locks, 13 with other rows, and 52 errors.

## Cost

None for queries without such calls. A limit below another needs a second window, and all its candidates go through the joins above it.
These are from a busy machine, with 100,000 free jobs and 62 MB for a query, three runs each:

| | before | first version | now |
| --- | --- | --- | --- |
| `LIMIT 1` | 10 to 11 s | 13 to 17 s | not timed |
| `LIMIT 2` below `LIMIT 200` | 13 to 16 s | over 30 s | 8 to 11 s |
| The same, with a join by key in between | 12 to 13 s, in two runs | `54000`, out of memory | 8 to 11 s |

`MostRows` made that difference: it finds a statement's limit that can cut no row. Where the outer limit can, the first version's cost stays. The runs did not alternate, so only the big differences mean anything.

A row now takes its lock before some correlated subqueries are computed for it, and keeps it if they drop the row. PostgreSQL orders such conditions by their cost, and so took one lock fewer in one query of the last 1,200.
Freshet may take fewer locks than PostgreSQL, on rows that it doesn't give.
