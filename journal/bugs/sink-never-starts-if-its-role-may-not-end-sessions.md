# A sink never started if its role could not end sessions

**Found by** a model testing the clients and connectors. `testing/bugs/hang/sink-never-starts-if-its-role-may-not-end-sessions.py`. 0.4.0 has it too.

**How it showed.** With `pg_terminate_backend` revoked from `PUBLIC`, `CREATE SINK` succeeded, and every claim was denied.

**Cause.** Each claim and release selected that function, and PostgreSQL checks the right even if no row calls it.

**Fix.** `TableSession` asks for the right first. It is the lock on the progress that fences, so ending sessions only saves time.

**Test.** `TableIntegrityTest.needsNoRightToEndSessions`.

**Cost.** For such a role, a paused holder keeps its lock until the server's idle timeout of 30 s.
