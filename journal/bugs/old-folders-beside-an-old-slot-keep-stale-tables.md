# Old capture folders that a slot could continue

**How it showed.** The developer found it by reading. All three capture nodes come back on old folders, beside a slot that is as old, as a spare one is. If the server has been taken back too, views keep commits that it has lost, and go on.

**Cause.** Only a snapshot compared the log's head with what the controller knows. A stream compared just the ledger's revision, and with the node's saved catalog, which is as old as the folder.

**Fix.** Every new leader asks the controller's quorum before it reads a server. A log that is behind in position or in revision takes nothing more until a new snapshot, as the manual says.

**Test.** The last part of `PostgresHistoriesTest.viewsAreFilledAgainWhenAllCaptureNodesComeBackOldOrEmpty`. Without the fix its view had a row that the server had lost.

I had expected DDL to show it, and three tests with DDL passed without the fix. By reading, a ledger that is behind is refused by the catalog, which costs 10 s and then a snapshot. One that has reached the catalog's
revision with other tables is never published, but only if the catalog arrives between two tries.

**Cost.** A new leader of a source waits for the controller, and takes one more round trip.
