# Two checks of rights were missing

Script: `security/two-checks-of-rights-are-missing`. Found by a model testing clients and roles.

**How it showed.** `OWNER TO` gave a view to a role that may not create in its schema, and `ON CONFLICT (key) DO NOTHING` needed no `SELECT`.

**Cause.** Neither was written.

**Fix.** Both follow PostgreSQL. `ON CONSTRAINT` needs `SELECT` too, and giving a schema away needs `CREATE` on the database. `REASSIGN OWNED` is as it was.

**Test.** `RightsSimulationTest.aViewIsGivenOnlyToARoleThatMayCreateInItsSchema` and `namingAConflictsKeyReadsIt`.
