# A retried statement forgot the SET before it

**Seen:** `SET app.who = 'bob'; INSERT ... SELECT current_setting('app.who') ...` stored the old value when the insert met a conflict.

**Cause:** commands don't count as statements, so the insert stood alone and was run again after a rollback, which undid the `SET`.

**Fix:** the settings and modes are marked before the first try, and restored for each later one.

**Test:** `RestoredSessionsTest`. **Cost:** none.
