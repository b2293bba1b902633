# Returned rows were bounded for each scan alone

**How it showed.** A `UNION ALL` of 40 scans ended each primary in turn.

**Cause.** The limit was checked for one statement, and a request has many. Rows that waited for the quorum or for a link were not counted either.

**Fix.** `ReturnedRows` counts a whole request, and all that waits beside it. A step that is run again keeps only a digest.

**Test.** `BigStatementsTest.theReadsOfOneRequestShareItsLimit`. The bound for all requests together has no test of its own.

**Cost.** A query whose scans together pass a fifth of the heap gets `54000`.
