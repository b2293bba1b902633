# A COMMIT after a failed ROLLBACK TO

**Seen:** a `ROLLBACK TO` got `42P07`, the next one succeeded, and so did `COMMIT`. A table that the block had made and filled was gone.

**Cause:** a rollback builds the block's DDL again on the newest catalog. It cleared the list first, so when a statement no longer
applied, the rest was lost, and the next rollback found nothing to do.

**Fix:** any failure while a savepoint is restored ends the block's work, so only `ROLLBACK` is left. DDL is also listed before it
is applied, so that a statement that fails half way is undone.

**Test:** `RestoredSessionsTest`. **Cost:** after such a failure no earlier savepoint can be used.
