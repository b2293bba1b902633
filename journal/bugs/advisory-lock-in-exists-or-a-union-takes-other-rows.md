# A lock in a correlated subquery, or in a union under a limit, was taken for every row

**Found by** a model testing [the last fix](advisory-locks-beside-subqueries.md) (`wrong/advisory-lock-in-exists-or-a-union-takes-other-rows`). On tables 0.4.0 had refused both.

**Cause.** A subquery was unnested by lifting its correlation, so its condition saw every row. And `Hoisted` took calls up to a limit only along the left sides of joins. The same held for `IN`, scalar subqueries, `LATERAL` and inner joins.

**Fix.**

- A call that acts is marked as such in its expression. Planning used to guess that from its name.
- A correlated relation that acts is never lifted. It is computed for the outer rows, which are numbered so that equal ones each make their calls.
- `Hoisted` also goes through unions, both sides of an inner join, and the groups of a correlated subquery.
- The copy of the outer query that a subquery is computed for asks for no call.

**Failed attempts.** Refusing the `EXISTS` took away a documented form, and a refusal of the union missed its plan. The first version of this fix stopped at the filter that ties a subquery to its row's number, and four cases failed.

A model testing the fix found two more. The rows' numbers kept the outer query's own lock from its limit (`wrong/advisory-locks-in-a-query-and-its-subquery-ignore-the-limit`), so `Hoisted` goes through those too.
And the fix had taken an inner limit away, so a condition above could drop a row whose call was still to be made, and the next row never came (`wrong/filter-over-a-limit-with-advisory-locks-loses-rows`). A limit stays there now, and such a row's columns wait for its call.

**Test.** 22 more cases of `ActivityTest.aQueryTakesEachLockThatItsRowsCallForAndNoOther`, and `aRowThatWaitsForItsSubquerysLockIsGivenByTheOutcome`, which replaces the test of the refusal.

**Cost.** None for other queries. A correlated subquery may raise an error for an outer row whose lock then turns out to be taken.

**Left.** Below a full join, a window, a `GROUP BY`, an uncorrelated `IN` or a limit of its own, a call is made whatever the outer limit, as it is in PostgreSQL's plans that hash or sort. Most of that ended with [the new design](../advisory-locks-under-limits.md).
