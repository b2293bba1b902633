# A query took other advisory locks than its rows called for

**Found by** a model testing clients and roles (`wrong/advisory-lock-in-a-with-query-is-never-taken`, `wrong/advisory-lock-on-equal-rows-is-taken-once`, and a lead).

**How it showed.** A lock in a `WITH` query whose column nobody read was never taken. Two rows with one key took their lock once, so the first unlock freed it. `WHERE pg_try_advisory_lock(id) LIMIT 1` took every row's.

**Cause.** Operators may compute an expression for any row, any number of times. So a call with an effect first gives an error of its own, and is made when that error reaches the result. That says whether a call is needed only if its value is, says nothing of how often, and a condition's error surfaces whatever the limit.

**Fix.** `ActingCalls` rewrites the plan of a query that has such calls, and leaves the mechanism as it is.

- A filter makes each row depend on its unread calls. Under `EXISTS` there is none, as in PostgreSQL.
- A window numbers the rows that give a session's lock equal arguments, and that number is part of what tells calls apart. A transaction's lock needs no count.
- Under a limit, rows whose condition is undecided count as passing, are put in order, and only those within the limit depend on the condition. So locks are tried one at a time, in the query's order, until it has its rows.

**Weighed and dropped.** To refuse these forms would have taken away the usual ways to lock in a `WITH` and to pick a job. To run such queries row by row needs a second executor. One number for all rows is simpler than one for each key, but a row that arrives between two trials would shift it, and take locks again.

**Test.** `ActivityTest.aQueryTakesEachLockThatItsRowsCallForAndNoOther` counts the locks of 16 forms by giving them back.

**Cost.** None for other queries. A session's lock in a join's condition, or as an argument of a window or a set function, is now refused. Under `ORDER BY ... LIMIT`, Freshet takes the fewest locks, as PostgreSQL does with an index. Without one PostgreSQL takes them all.

**Left.** Within a recursion, equal arguments are still one call.
