# `freshet.changes` ignored `min_frontier`

Script: `wrong/changes-of-a-postgres-source-end-early-even-under-min-frontier`. Found by a tester who had not written the code, with no fault.

**How it showed.** A client paged through a PostgreSQL source's changes by `pg_current_wal_lsn()`, under `freshet.min_frontier`, and got 1 commit of 30.

**Cause.** A range ends at the source's head, which for PostgreSQL trails the primary. A function's rows have no sources, so nothing waited for the frontier.

**Fix.** `Cluster.reach`, which reads at a primary share, waits for that position first. A source that is dropped meanwhile gives `3F000`.

**Left as it is.** Without `min_frontier` a range still ends at the head, as callers that pass the largest `bigint` expect. The manual did not say so, and does now.

**Test.** A case of `ReadsAtThePrimarySimulationTest.aReadWaitsForAFrontierThatIsYetToCome`, seen failing without the fix. The script gets 30 of 30.

**Cost.** Under `min_frontier` such a read waits while its source is down, where it gave `57P03`.
