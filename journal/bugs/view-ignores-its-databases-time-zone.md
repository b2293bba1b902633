# Daily totals were cut in UTC, with no word

**How it showed.** Over a database in New York's zone, `GROUP BY created_at::date` gave other days than the same query there, from a client that chose no zone.

**Cause.** Such a session is in UTC. Its rows are right for that zone, but nothing said that the database has another.

**Fix.** A notice at `CREATE`. If the plan has anything that may depend on a zone, the gateway asks the database for its own, plans the statement again in that, and compares the plans.
Keeping the zone in the catalog would have missed later changes, and sources of earlier releases.

A wrong guess: that `reset_val` in `pg_settings` gives the zone. pgjdbc always sends the JVM's as it logs in, and that replaces the reset value. `pg_file_settings` needs a superuser, and
`log_timezone` is often another. So `DefaultZone` logs in with a first message of its own, and reads what the server reports.

**Test.** `ZoneNoticeTest`.

**Cost.** One login for each such `CREATE`. There is no notice if no server answers within five seconds.
