# `pg_xact_status` went back from `committed`

Script: `promise/xact-status-goes-back-from-committed`. Found by a model testing the promises against a record.

**How it showed.** A gateway said `committed`, was cut off, and then said `in progress`.

**Cause.** One value stood for both "undecided" and "nobody answered".

**Fix.** No answer is now no value. The gateway asks again for 10 s, and then gives `57P03`. To remember answers would have mended only the gateway that had given one. No attempt failed.

**Test.** `MigrationRecordsSimulationTest.aGatewayThatIsCutOffDoesNotCallACommittedTransactionUndecided`.

**Cost.** A program that polls gets an error during a long outage. While a transaction's gateway is lost, a source without a quorum still keeps it from being called `aborted`, even one that it never used:
an id is given before a source is named, so only the lost gateway knew. To log the choice of source would put the controller in the path of commits. That is open, as `promise/xact-status-waits-for-a-source-that-was-never-used`.
