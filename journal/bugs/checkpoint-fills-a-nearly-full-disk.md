# A checkpoint filled a nearly full disk

**How it showed.** `BigStatementsTest.aTransactionThatOutgrowsTheDisksIsRefused` failed after an unrelated change had shifted the simulator's random numbers. The developer let it run for three more seconds, on the code before that change:
with each of six seeds, all three voters stopped with a full disk.

**Cause.** A big transaction was refused for want of room, and dropping it asked for a checkpoint. That held the transaction's pieces again, as the last seconds of the log. The only check was for twice the size of the checkpoint before.

**Fix.** A checkpoint is given up when it would leave less than half the reserve, or half of what was free if that is less. Another is tried 30 s later.

**Test.** `BigStatementsTest.theCheckpointAfterSuchARefusalDoesNotFillTheDisks`, seen failing without the fix. It was not tried on a real disk.

**Cost.** One look at the free space for each piece. A checkpoint that doesn't fit is begun again every 30 s.

## Dropping a table freed nothing

A tester who had not written the code found the other side of that check, with `dropped-table-frees-no-room-on-full-disks`. After a `DROP TABLE` on full disks no checkpoint was taken, since the last one would not have fitted twice.
Only the next frees the last, so writes got `53100` for good. One that is asked for after a drop is now always tried. The test is `DiskUseTest.votersLetGoOfATableThoughTheirDisksHaveNoRoomForItTwice`, seen failing without that. The release has this bug too.
