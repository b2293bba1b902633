# A cursor's casts kept the time zone of its `DECLARE`

**How it showed.** The developer found it by reading, and a test then showed it: after `SET TIME ZONE`, a `FETCH` gave `ts::date` in the earlier zone. PostgreSQL computes a row when it is fetched.

**Cause.** Freshet computes a cursor's rows with the plan of its `DECLARE`.

**Fix.** A cursor's rows also hold the columns that its zone-dependent results read. A fetch in another zone plans the statement there, and computes the results that differ for the rows that are left.
As in PostgreSQL, a sorted cursor is settled at its first fetch, and one `WITH HOLD` at its commit.

Running the query again was considered and dropped: outside a snapshot it would see later commits, and the transaction's own.

**Test.** `CursorZoneTest`, which compares with PostgreSQL 18, and failed before.

**Cost.** Such a cursor is compiled twice, and its rows are wider. The fetch gives `0A000` if the zone has a part in which rows there are or in their order, or in a result over an aggregate, a window or a subquery.
So does a suspended portal's, for any result that the zone changes. A cursor that calls `set_config` is as it was.
