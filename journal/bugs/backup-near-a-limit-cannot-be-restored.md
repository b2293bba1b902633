# A backup near a limit could not be restored

**How it showed.** A tester who had not written the code filled a source to its `source.data_bytes`, and `restore --new-history` of its backup failed for want of room. So did one with a small
`source.transaction_bytes`, and one with a row that `ADD COLUMN` had taken past 16 MB.

**Cause.** The restore sent the rows as ordinary writes to a cluster with the backup's settings. And a backup has each row with its added columns, which took no room in the original.

**Fix.** A restore's loads are marked, and no quota or limit on size applies to them. Only a full disk refuses them. Each row is loaded without the last values that its table's definition gives back.

**Test.** `StatementsTest.noLimitAppliesToTheRowsOfABackup`, seen failing with the mark ignored, and `PaddingTest`. The script passes in its three cases.

**Cost.** One more field in the writers' protocol.
