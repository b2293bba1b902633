# A pooler's URL broke the application's sessions

**How it showed.** After `CREATE SOURCE` through PgBouncer in transaction mode, the application's queries failed with 42P01, and its commits no longer waited for a synchronous standby.

**Cause.** Every session began with `SET`, and the pooler passed that server process on to the application.

**Fix.** Nothing is set, prepared or locked in a process that Freshet's own login did not start. All sessions are opened in one place, so this covers `USING` too.

| Way to tell | |
| --- | --- |
| The pid in the cancel key differs from `pg_backend_pid()` | A proxy that gives each client its own process may make up keys too, to route cancels. |
| A replication login fails | PgBouncer passes those through from 1.23 on, and still pools the rest. |
| `SET LOCAL` everywhere | Advisory locks, prepared statements and the proof that a primary has not crashed all need the session. |
| **Two settings go in the login message, and `pg_settings` must give `client` as their source** | A pooler refuses them, drops them, or repeats them by `SET`. The test is a condition of the statement that sets the rest, so it costs no round trip. |

`CREATE SOURCE` also logs in for replication, where it used to read `rolreplication`. That refuses a URL that can't replicate, and accepts a role that has the right in another way, as on Amazon RDS.

**Test.** `LoginTest`, and `testing/bugs/promise/pooler-url-breaks-the-applications-sessions.py` with PgBouncer 1.18.

**Cost.** A pooler in session mode is refused too.
