# A cut-off gateway honoured a right that was gone

**Found by** a model reading the journal, where it had been [shown and accepted](cut-off-gateway-lets-a-dropped-role-write.md). `security/cut-off-gateway-honours-a-right-that-is-gone` shows it.

**How it showed.** With a gateway and a source cut off, `REVOKE` succeeded with a warning, and the role went on deleting rows there. `DROP VIEW` succeeded without even the warning.

**Cause.** The controller gave up on a gateway after 5 s and let the statement succeed. Which statements waited at all was a list of kinds of change, which lacked drops and renamings.

**Fix.** The change is committed, and takes effect wherever it can. Its statement succeeds only if every gateway has it or has ended. Otherwise it gives `40003` and names them.
`LostRights` compares the two catalogs, so a new kind of statement can't be forgotten. A second try changes nothing in the catalog, so whatever is written as a revocation, a drop or a replacement waits for the last version that took anything away.

| Option | Why not |
| --- | --- |
| A lease on a gateway's rights | A gateway that is cut off with its source can't tell that from a dead controller. Ordinary roles would stop writing in both cases, which is promised not to happen. |
| Have sources and stores check rights | The source is cut off too. Plain views, passwords and logins exist only on gateways. |
| Refuse the statement, and commit nothing, unless every gateway answers | A dead machine would then keep a leaked password valid on all the others. |
| Wait for as long as it takes | The limit of 5 s is promised, and the statement's client would learn nothing. |
| Wait for every gateway, even one that is down | A crashed gateway would fail each such statement, though it lets no role in after a restart. So the leader knocks at its port, and takes a refused connection for its end. A closed link would not do, since a cut closes links too. |

**Test.** Three cases of `StaleCatalogSimulationTest`. One takes 14 kinds of narrowing DDL in a random order, and compares what a role sees on both gateways after each success.

**Cost.** While a gateway is paused or cut off, or its machine is silent, such a statement takes 5 s and fails, though it has been committed. That includes dropping or renaming a table or view that an ordinary role could use, so a `dbt run` with grants fails for as long. A cluster with only superusers is not affected. A gateway that has crashed now costs no wait, where it cost 5 s. The leader compares the catalogs at each change.

**Later.** A firewall that answers for a live gateway with a refusal made it look ended, so `REVOKE` succeeded while that gateway honoured the right. The knock is gone, and only a gateway's own word or its drain counts.
While a crashed gateway is down, such statements give `40003`, as they did for a dead machine. One that its agent restarts within the 5 s costs only time.
A farewell at an orderly stop was not built. Nodes have no such stop, and it would have to be logged to outlast the controller's leader.

## A second try that succeeded

A model testing the fix sent `OWNER TO` again, and `REASSIGN OWNED` within a block, and both succeeded beside the cut-off gateway (`security/second-try-succeeds-while-a-gateway-honours-the-old-right`). A second try had been given a revocation of nothing, but only if it was its whole transaction, since DDL limits the rows that one may write. Now the transaction only notes it, and `Enforcement` waits after the commit. That costs one more commit at the controller. `takingRightsSucceedsOnlyOnceEveryGatewayHasHeard` has the cases.

## A second try that changed something

Another model's second try dropped the view that the first had made, which had no grants, and so it succeeded (`security/second-try-of-a-drop-succeeds-beside-a-cut-off-gateway`). So did `DROP SOURCE IF EXISTS`, which `Enforcement` did not list.
The controller now remembers the names in each change that some gateway has yet to hear of, and a later change under one of them waits too. A new leader knows no names, so under it every drop, renaming or replacement waits until each gateway
has been heard once. To do that always would fail the drop of a scratch table that no role ever could use. The same test has both cases.

The next model dropped a view after its `REVOKE` had given `40003` (`security/drop-after-a-doubtful-revoke-succeeds-beside-a-cut-off-gateway`). The present catalog can't say what a role may use on a gateway that is behind.
So until that has heard, a change to any object from before the last narrowing waits too.

## Making the rest smaller

A gateway that is cut off together with a source sees just what it would if the controller were dead, and must then go on with its writes. So some of the right outlasts the statement's `40003`.
But the two differ once a later moment reaches it through a store, and a model reading the code saw that it showed those too. A revocation now raises the names' version, which moments carry, so such a gateway shows no row of a view from after it.
That stalls its other readers too, as a dropped table already did. Tables at a primary, and the rows that it had, are what is left.

**Test.** `HiddenRowsSimulationTest.aGatewayThatHasNotHeardOfARevocationShowsNoLaterRowOfAView`.
