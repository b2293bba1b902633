# A sink overwrote rows that were stored past its trigger

**Found by** a model reading the assumptions.

**How it showed.** A table's owner disabled the trigger and changed a row. The sink put the view's row back, and the owner's values were gone.

**Cause.** The digest shows that the table differs, and not whether by accident or on purpose.

**Fix.** Before a load mends a table that differs from its digest, it copies the rows that it will change or delete into `freshet_undone_...`, in the same transaction.

| Option | Why not |
| --- | --- |
| Stop, until `ADOPT` | Nothing is lost and no table is added. But a sink is promised to keep its table equal to its view by itself, and one forced edit would leave it stale until somebody came. |
| Keep only the rows that are the user's | That takes a hash for each row, which every change would have to write. |

**Left.** Where `session_replication_role` gets past the trigger, nothing shows until the table is next read. A change of the view to that very row before then overwrites it with no copy, and until then the frontier stands over other rows.

**Test.** `UsersRowsTest.rowsThatWereStoredPastTheTriggerAreKeptWhenTheyAreUndone`.

**Cost.** A load into a big table that has rows reads it once more.
