# A stored `WITH` query that nothing reads fails

Script: `sql/stored-with-query-that-nothing-reads-fails`. Found by a model testing the fixes. It was never in a release.

**How it showed.** A grouped `WITH` query divided by zero, and only a subquery over an empty table read it. PostgreSQL and 0.5.0 give no rows, and Freshet gave `22012`.

**Cause, by reading.** [Such a query's errors are raised at once](join-dropped-a-groups-error.md). PostgreSQL runs it only when a row is first asked of it.

**Fix.** None yet.
