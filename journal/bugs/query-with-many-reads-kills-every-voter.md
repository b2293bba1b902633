# Returned rows were bounded for each scan alone

**How it showed.** A `UNION ALL` of 40 scans ended each primary in turn.

**Cause.** The limit was checked for one statement, and a request has many. Rows that waited for the quorum or for a link were not counted either.

**Fix.** `ReturnedRows` counts a whole request, and all that waits beside it. A step that is run again keeps only a digest. At first a request
was refused as soon as others held the room, and `LimitsTest` once got `53200` for one of eight reads of 10 MB, which this would explain. It now waits for up to 5 s.

**Test.** `BigStatementsTest.theReadsOfOneRequestShareItsLimit`. `RoomForRowsTest` has the waiting. The refusal after it has no test.

**A regression, and its fix.** That refused a query whose scans together passed a fifth of the heap, where the release gave as much to each. The developer found it by reading. The gateway now sends
such scans again one at a time, and claims each one's rows before the next. A lone query insists meanwhile, so that it sees one state and can't conflict. `TransactionsSimulationTest` has both forms. Sending rows on from
the source as each scan ends was rejected: nothing would have bounded what the gateway gathers.

**Cost.** Such a query reads up to a fifth of the heap twice, and commits that would change what a lone one has read wait for its last scan.
