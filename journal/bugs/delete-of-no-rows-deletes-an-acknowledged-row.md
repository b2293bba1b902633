# A `DELETE` of no rows deleted a later, acknowledged row

**How it showed.** A transaction emptied an empty table, ran a long `SELECT`, and committed. A row that another client inserted during the
commit was gone, and both were told that they had succeeded.

**Cause.** The commit ran the transaction's steps again in the lane. While its last step reads an image, a job that commits no writes lets
others change what it has read. The lane asked the workspace whether it had writes, and emptying an empty table counts as none. So the job was
spoiled, committed all the same, and emptied the table as it then was. A `TRUNCATE` that was later rolled back hid earlier writes in the same
way, and `makeWay` asked the same question.

**Fix.** The request's stamp decides: the writer knows whether the transaction ever asked for a write.

**Test.** `LongReadsTest`. Its first case at first passed without the fix: the primary had kept the workspace, so the commit ran nothing again.

**Cost.** Commits that touch what such a transaction used wait for its last read, as they already did if it had changed a row.
