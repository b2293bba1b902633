# `pg_xact_status` went back from `committed`

Script: `promise/xact-status-goes-back-from-committed`. Found by a model testing the promises against a record.

**How it showed.** A gateway said `committed`, was cut off, and then said `in progress`.

**Cause.** One value stood for both "undecided" and "nobody answered".

**Fix.** No answer is now no value. The gateway asks again for 10 s, and then gives `57P03`. To remember answers would have mended only the gateway that had given one. No attempt failed.

**Test.** `MigrationRecordsSimulationTest.aGatewayThatIsCutOffDoesNotCallACommittedTransactionUndecided`.

**Cost.** A program that polls gets an error during a long outage.

## A source that it never used

Script: `promise/xact-status-waits-for-a-source-that-was-never-used`. Found by the developer, by reading.

**How it showed.** While a transaction's gateway was lost, any source without a quorum kept it from being called `aborted`.

**Cause.** An id is given before a source is named, so only the lost gateway knew.

**Fix.** An open transaction tells its primary once it can commit nowhere else, and that one's bar then settles it. To log the choice at the controller was rejected, since commits would then need that.

**Test.** `MigrationRecordsSimulationTest.aSourceThatIsDownHidesOnlyTheFatesOfThoseThatMayHaveUsedIt`.

**Cost.** One message for such a transaction, from cluster version 6 on.

At first only that primary's memory had it, so a failover lost it (`promise/xact-status-waits-for-other-sources-after-a-failover`). It is now logged, at the price of one small entry. The same test shows that.

**Left** (`promise/xact-status-of-a-block-without-writes-needs-every-source`). Every source is still needed if no write had been answered, or if all followed a savepoint. The source that is down may then really have committed it,
as the test's first transaction has. Only a second log in the path of that commit could tell, which P43 and P89 forbid. A voter that has since started from a checkpoint has forgotten the entry too.
