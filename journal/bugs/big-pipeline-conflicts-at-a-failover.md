# A big pipeline conflicted at a failover

**How it showed.** A pipeline of 300 MB got `40001` on a busy machine, when its source changed its primary. It was seen in the check of the promises, in another bug's script. The developer then made it happen with a kill.

**Cause.** A gateway kept 32 MB of a transaction's statements, and forgot them past that or when memory was short. The next primary has no workspace, so nothing could be sent again. The same went for a `COPY`, and for a rival's commit that spoiled the workspace.

**Fix.** What leaves memory goes to a scratch file, from which it is sent again. A transaction that has had to do that twice insists, so rivals can't spoil it for ever. It gets five tries.

**Rejected.** Writing in the background: the steps' memory has to be free when the gateway asks for it.

**Test.** `BigStatementsTest.aTransactionThatIsTooBigForMemoryOutlastsFailoversAndRivalsIfItsWriterHasADisk`, seen failing without the fix.

**Cost.** A transaction of over 32 MB is written once to the gateway's disk, on its loop, and not synced. That was not timed. The file is given up if it would take more than an eighth of the free space.
Such a transaction still can't be rolled back to a savepoint.

## Without the file

Script: `promise/big-pipeline-without-scratch-space-conflicts-at-a-failover`.

The statements then exist nowhere after the failover, so the transaction must fail. It was called a conflict, which hid the disk that the operator has to mend.

**Fix.** The client gets `53100`, which names the gateway's disk. That was at first rejected, since a lone `INSERT ... SELECT` is run again on `40001`. So the error stays `40001` inside the gateway, and changes only when it is reported.

**Test.** `ScratchSpaceSimulationTest`.

**Cost.** No more transactions commit than before, and a client that only tries again on `40001` now gives up.

## A lone query

The developer found by reading that a `SELECT` whose scans don't fit one request could get `40001` too. It insists, but that ends with its primary, and a commit could come between its scans. It now starts again.
`SplitReadsSimulationTest` was seen failing without that.
