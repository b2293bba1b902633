# Prepared DDL stalled its source

**How it showed.** While a prepared transaction held a strong lock, any other `COMMIT PREPARED` stopped all the source's views.

**Cause.** That record has no transaction id in its header, so each was taken for the commit of any prepared DDL.

**Fix.** The log is searched for the prepared transaction's id followed by its name, as the record's body has them.

**Test.** `PostgresHistoriesTest.preparedDdlThatHasNotCommittedHoldsNothingUp`.

**Cost.** None.
