# A `WITH` query that is used twice was no fence

**How it showed.** A row that it would have kept out failed the query around it. It was on the list of open bugs.

**Cause.** PostgreSQL materializes such a query by default. Freshet did so only with `MATERIALIZED`.

**Fix.** A statement that turns out to read one twice is bound again, with a fence, unless it says `NOT MATERIALIZED`. Only a filter or an inner join
gets the fence, since nothing else is mixed with a reader's joins. A bound on a rank and the conditions that can't fail still pass through it.

**Failed attempts.** A tester who had not written the code found that the first version also fenced a recursion's own rows, which was then refused.

**Test.** A line of `sessions.sql`, once and as a view. Both failed before.

**Cost.** Such a statement is bound twice, and the query's joins are made before its readers'.
