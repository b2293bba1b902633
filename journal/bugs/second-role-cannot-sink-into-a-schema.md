# A second role could not sink into a schema

**Found by** a model testing the sinks. `testing/bugs/promise/second-role-cannot-sink-into-a-schema.py`.

**How it showed.** `CREATE SINK` failed with "permission denied for table freshet_progress".

**Cause.** The first role had made that table, and granted nothing.

| Option | Verdict |
| --- | --- |
| Grant it to all | Any role could fence or rewind another's sink. |
| The same, with row security | `pg_dump` and a source's copy then fail for everybody but its owner. |
| A view with a check, granted to all | The owner's triggers would run as the other role, and a table of 0.4.0 has no such view. |
| **A role that may not use the table gets its own** | `freshet_progress_bob`. To share one, grant it first. |

**Test.** `TableIntegrityTest.servesTwoRolesInOneSchema`, which failed before.

**Cost.** Readers of the second role's frontier need the other name. Two such roles can't see each other's claims, so each refuses a table that the other has filled.
