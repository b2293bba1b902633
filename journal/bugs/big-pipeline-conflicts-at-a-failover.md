# A big pipeline conflicted at a failover

**How it showed.** A pipeline of 300 MB got `40001` on a busy machine, when its source changed its primary. It was seen in the check of the promises, in another bug's script. The developer then made it happen with a kill.

**Cause.** A gateway kept 32 MB of a transaction's statements, and forgot them past that or when memory was short. The next primary has no workspace, so nothing could be sent again. The same went for a `COPY`, and for a rival's commit that spoiled the workspace.

**Fix.** What leaves memory goes to a scratch file, from which it is sent again. A transaction that has had to do that twice insists, so rivals can't spoil it for ever. It gets five tries.

**Rejected.** Writing in the background: the steps' memory has to be free when the gateway asks for it.

**Test.** `BigStatementsTest.aTransactionThatIsTooBigForMemoryOutlastsFailoversAndRivalsIfItsWriterHasADisk`, seen failing without the fix.

**Cost.** A transaction of over 32 MB is written once to the gateway's disk, on its loop, and not synced. That was not timed. The file is given up if it would take more than an eighth of the free space, and a failover is then `40001` as before.
Such a transaction still can't be rolled back to a savepoint.

**Left** (`promise/big-pipeline-without-scratch-space-conflicts-at-a-failover`). Without the file, the statements exist nowhere after the failover, so the transaction must fail.
Calling that `53100` was weighed and not built: a lone `INSERT ... SELECT` is run again on `40001`, and clients' retries mend the rest.

## A lone query

The developer found by reading that a `SELECT` whose scans don't fit one request could get `40001` too. It insists, but that ends with its primary, and a commit could come between its scans. It now starts again.
`SplitReadsSimulationTest` was seen failing without that.
