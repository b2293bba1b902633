# A cursor's casts kept the time zone of its `DECLARE`

**How it showed.** The developer found it by reading, and a test then showed it: after `SET TIME ZONE`, a `FETCH` gave `ts::date` in the earlier zone. PostgreSQL computes a row when it is fetched.

**Cause.** Freshet computes a cursor's rows with the plan of its `DECLARE`.

**Fix.** A cursor's rows also hold the columns that its zone-dependent results read. A fetch in another zone plans the statement there, and computes the results that differ for the rows that are left.
As in PostgreSQL, a sorted cursor is settled at its first fetch, and one `WITH HOLD` at its commit.

Running the query again was considered and dropped: outside a snapshot it would see later commits, and the transaction's own.

**What the first version missed.** A tester who had not written the code found three things (`cursor-without-order-by-keeps-its-old-zone`). It took the order that the binder gives a series or a window
for a sort, and now goes by the text. It refused filters on `extract(epoch ...)` and `AT TIME ZONE`, whose plans now name no zone that has no part in them. And a cursor `WITH HOLD`
kept the old value of `current_setting`, as it always had. That is now refused if the setting, named by a constant, has changed by the first fetch or the commit.

**What the second version missed.** A tester who had not written the code found that going by the outermost `ORDER BY` gave the later zone to the rest of a sorted subquery, `WITH` query or `DISTINCT ON`,
in 30 of 30 queries (`cursor-over-a-sorted-subquery-takes-a-later-zone`). PostgreSQL had computed those rows at the first fetch. Whether it does depends on its plan, so such a fetch is now refused: after a first row, if the results depend on the zone,
and something is computed in or under an inner sort, a `DISTINCT`, a `WITH` query, or a subquery that is joined or grouped. That also refuses some that PostgreSQL computes row by row.
The test of these refusals was not run without the fix.

**Test.** `CursorZoneTest`, which compares with PostgreSQL 18, and failed before.

**Cost.** Such a cursor is compiled twice, and its rows are wider. The fetch gives `0A000` if the zone has a part in which rows there are or in their order, or in a subquery's result, or in one with a condition over an aggregate or a window.
So does a suspended portal's, for any result that the zone changes. A cursor that calls `set_config` is as it was.
