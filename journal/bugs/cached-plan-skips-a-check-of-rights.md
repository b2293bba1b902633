# A cached plan skipped a check of rights

Script: `security/cached-plan-skips-a-check-of-rights`. Found by a model testing clients and roles.

**How it showed.** A role learned the type of a hidden table's column, once a superuser had sent the same text.

**Cause.** A plan is shared between roles, and needs the rights to what it scans. A table that was pruned away was checked only while binding.

**Fix.** Each relation that a query names leaves a need at its lookup.

**Test.** `RightsSimulationTest.aPlanThatWasKeptForAnotherRoleIsCheckedAgain`.

**Cost.** An unused `WITH` query now needs `SELECT`, where any privilege on its table did before. A cache for each role would have fixed it too, at the cost of planning each text once for each tenant.
