# Keys of `GROUP BY` were matched otherwise than in PostgreSQL

**How it showed.** Under `ROLLUP (id < 2)`, `NOT id >= 2` had a value where PostgreSQL gives NULL. That was on the list of open bugs. The developer
then sent 50 variants to both. `(id >= 2) = false`, `NOT c IS NOT NULL` and De Morgan's forms differed alike, and `id NOT IN (1, 3)` was NULL with
the key `id IN (1, 3)`, where PostgreSQL computes it. With one set, a dozen forms were answered that PostgreSQL refuses with `42803`, such as
`id + (1 + 1)` for the key `id + 2`, `c IS NOT NULL` for `c IS NULL`, and `(SELECT id + 1)` for `id + 1`. Later, `to_json(t)` under
`GROUP BY id, ROLLUP (g)` had NULL for `g`.

**Cause.** PostgreSQL matches twice: as the query is written, and again after its planner has simplified what is left. Freshet matched once,
on bound expressions.

**Fix.** `Unwritten` marks the parts that the query doesn't say, and a key must have the same marks. With several sets, `Simplified` then
rewrites the rest and the keys are looked for again, but not in a `HAVING` condition that PostgreSQL tests before it groups. A whole row that
the primary key determines is a key of every set. A stored view that is planned again may still write its key in another way.

**Failed attempts.** The first version took the result `i = 1 OR i = 3` for the key `i IN (1, 3)`, since the select list was searched without marks.
16,000 random conditions then showed that it lacked the negations of `LIKE` and `IS DISTINCT FROM`. A tester who had not written the code
found that it split `HAVING` before matching, and so refused a key that is an `AND`.

**Test.** Lines of `answers.sql` and `sessions.sql`, and `RenewalTest.aStoredViewMayWriteItsKeyInAnotherWay`. They failed before.

**Cost.** Those forms are refused in new statements. Still accepted, with the obvious answer: `grouping(2)` for the key `1 + 1`, a subquery's whole
row when all its columns are keys, and `DISTINCT id + 2 ... ORDER BY id + (1 + 1)`. Still refused, though PostgreSQL answers: `c NOT BETWEEN 1 AND 2`
with the keys `c < 1` and `c > 2`, and `id IN (1, 3, c)` with the keys `id IN (1, 3)` and `id = c`.
So is a key with an `IN` subquery that is used again under `CASE` or `coalesce`. A key that simplifies to a bare column, such as `NOT NOT b`,
still differs in subtotals if only the primary key lets the query use `b`.

**Later.** The last two are fixed, from cluster version 6: keys are matched without their subqueries' guards, and a column that only the primary key allows
is the key that simplifies to it. Lines of `inlining.sql` hold both.

**Constant keys.** Under `ROLLUP (abs(1))`, PostgreSQL takes each `abs(1)` for the key, and reads it from one of the group's rows. Over no rows that is NULL, and so is `abs(1) + 1`.
Here the constant had been folded away before keys were matched. `ConstantKeys` now keeps it apart, wherever it is written as a key is, in a query that has an empty set.
Binding each result a second time for the case of no rows was rejected, since binding registers windows and subqueries. Lines of `answers.sql` hold it.

**Open.** `sql/rare-forms-are-judged-otherwise.sql` shows the forms that are still accepted or refused otherwise. None gives a wrong value.
