# set_config ran whether or not it was reached

Scripts: `set-config-runs-regardless`, `set-config-runs-where-it-should-not`.

**Seen:** a setting changed under a false `WHERE`, an untaken `CASE` and `EXPLAIN`. A guarded `current_setting` failed. A NULL value did not reset.

**Cause:** the session's functions are called before the query runs, and their results become parameters.

**Fix:** expressions can't have effects, since they run in batches and on other nodes. But errors are values, and surface only where
they are needed. So `set_config` first gives an error of its own, and the query is tried. If that error comes out, the call is made and the
query tried again. Other functions' errors wait in the same way under `CASE` and `COALESCE`.

A trial can't tell in three places, which get `0A000`: a write other than an insert's values, a branch in a condition that a source or the
mirror applies, and a subquery's unread column, unless that subquery is one bare row. In a plain condition on a table the call is always
made, and a cursor makes it at `DECLARE`.

**Test:** `SetConfigTest`, against PostgreSQL. **Cost:** up to one more run of the query for each `set_config` in it.
