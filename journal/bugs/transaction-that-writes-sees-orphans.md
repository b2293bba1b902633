# A transaction that writes saw a state that never existed

**How it showed.** Every shipment was inserted after its order, but a statement over both sources found shipments without orders if its transaction wrote to one of them. A serializable block committed them 20 times of 20.
A tester who had not written the code found it, with no fault.

**Cause.** Tables of the written source are read at its primary, so that they show the transaction's writes. The other inputs were read at a moment that had nothing to do with that.

**Fix.** `PrimaryAtMoment`. Once the moment is taken, one more request makes the primary check the earlier answers. Then the gateway asks for the head, and the replicas' log from the moment to there must touch no row that passes the scans' filters.
A moment that nobody has seen is taken again, up to three times. Otherwise it is `40001`, and a lone statement is run again. One view of another source now needs a moment too.

**Rejected.** Comparing the table at a replica would scan all of it for a read by key, and can't allow for the transaction's writes. Checking only at the primary misses rows that come and go meanwhile.

**Test.** `ReadsAtThePrimarySimulationTest`, seen failing without the fix, and `wrong/transaction-that-writes-sees-orphans`, which passes.

**Cost.** Two more round trips for such a statement, and a read of the log if one of its tables may have changed. It needs the controller, and then a replica of the written source. A tester counted 61 such statements in 5 s against 146 before, in one run on a busy machine.
Beside a busy PostgreSQL source one took up to 3.3 s, since a moment asks every source. While the other source is away, [a lone one waited without end](write-that-joins-a-source-that-is-away-waits-without-a-word.md).

**Two faults of the first version**, found by another tester who had not written the code. A table or column that was made again after the moment changes no row, so orphans were still committed
(`wrong/transaction-that-writes-sees-a-table-that-was-made-again`). Names are now checked for these reads too. And a commit to any other table sent the statement to the replicas, so it hung while they were paused.
The primary's answer now says since when each table has been unchanged. `aTableThatWasMadeAgainAfterTheMomentIsAConflict` and `aTableThatNobodyChangesNeedsNoReplica` were seen failing without these.

## A read of tables ignored `min_frontier`

The same tester found, with `promise/min-frontier-is-ignored-by-a-read-of-a-table`, that a read at the primary answered from before a position that was yet to come. It now asks the primary for its head until that has come,
unless the controller has told of it already. So it needs no controller. The test is `aReadWaitsForAFrontierThatIsYetToCome`, seen failing too. Such a read waits while its source is down, where it gave `57P03` after 10 s.
