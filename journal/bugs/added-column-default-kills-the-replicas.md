# A page could be of any size

Also `wide-rows-in-one-page-stop-the-replicas`.

**How it showed.** Reading very long rows, or short ones under a long added default, ended both replicas.

**Cause.** Reads went a whole page, or a whole step of the log, at a time. A page of under 32 rows is never split, and padding comes on top.

**Fix.** A page is narrowed until it holds about a megabyte, padding included, on voters too. A read of changes can end a chunk at any change, and go on from there on another replica.

**Test.** `BigReadsTest.rowsUnderALongDefaultComeInSmallChunksThroughTheLossOfAReplica`.

**Cost.** None that was seen.
