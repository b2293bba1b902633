# Idle transactions made queries fail

**How it showed.** `LimitsTest.openTransactionsSpillToTheSourcesDisk` once got `53200`. The first guess was [the source's room for rows](query-with-many-reads-kills-every-voter.md). The developer found a second way by reading.

**Cause.** Open transactions keep their statements, to run them again, in up to three quarters of a gateway's shared memory. They gave them up only when they themselves grew. In that test five clients can
hold that much before the other three read 10 MB each, which is over the rest. The one failure left no message, so which of the two it was is not known. Also, a transaction that was refused its claim freed nothing until its next statement.

**Fix.** A claim that would fail first takes back such memory, from the transactions that have been idle longest, if that is enough. They free it at once.

**Test.** `LimitsTest.idleTransactionsGiveUpTheirStatementsForAQueryAndStillCommit`.

**Cost.** A transaction that loses its statements so can't roll back to a savepoint, and gets `40001` at a failover, as the manual already said of a short budget.
