# A subquery that no row reaches fails its query

Open. Script: `sql/unreached-in-subquery-fails-its-query.sql`. **Found by** a model checking two guarantees of 0.3.0's manual that had just been put back. 0.4.0 has it too.

**How it shows.** An uncorrelated `IN` under `CASE`, `OR` or `COALESCE` gives its subquery's error though no row reaches it. So does a set-returning function for a row past the `LIMIT`.
The probe by which the guarantees had been tested had only correlated scalar subqueries.

The cause has not been traced, and no fix was tried.
