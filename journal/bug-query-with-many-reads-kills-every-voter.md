# Returned rows were bounded for each scan alone

**How it showed.** A `UNION ALL` of 40 scans ended each primary in turn.

**Cause.** The limit was checked for one statement, and a request has many. Rows that waited for the quorum or for a link were not counted either.

**Fix.** `ReturnedRows` counts a whole request, and all that waits beside it. A step that is run again keeps only a digest. At first a request
was refused as soon as others held the room, and `LimitsTest` once got `53200` for one of eight reads of 10 MB, which this would explain. It now waits for up to 5 s.

**Test.** `BigStatementsTest.theReadsOfOneRequestShareItsLimit`. `RoomForRowsTest` has the waiting. The refusal after it has no test.

**Cost.** A query whose scans together pass a fifth of the heap gets `54000`.
