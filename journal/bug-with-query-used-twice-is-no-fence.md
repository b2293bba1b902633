# A `WITH` query that is used twice is no fence (open)

**How it shows.** A row that it would have kept out fails the query around it.

**Cause.** PostgreSQL materializes such a query by default. Freshet does so only with `MATERIALIZED`.

**Tried.** Nothing yet.

**Test.** `bugs/sql/with-query-used-twice-is-no-fence.sql`, expected to fail.
