# A followed table hid a built-in one on some gateways only

Script: `wrong/cut-off-gateway-uses-a-table-that-a-followed-one-hides`.

**How it showed.** With the path `shop, a`, PostgreSQL made a namesake of a table of `a`. One gateway read the new table, and a cut-off one then read the old.

**Cause.** Only Freshet's own `CREATE` marked a name as contested.

**Fix.** A followed table that takes a name does too. No statement waits for that, but searches that find the new table do, until every gateway has heard.

**Not chosen.** Refusing such searches on any gateway that has lost the controller. Writes would then stop in its outages, though no name had changed.

**Test.** `FirstGrantsTest.aFollowedTableThatHidesABuiltInOneWaitsForTheGateways`.
