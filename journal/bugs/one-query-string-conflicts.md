# Writes that came with their commit conflicted, or never ended

Scripts: `one-query-string-conflicts`, `write-with-a-query-never-ends`.

**Seen:** beside writers of one row, a string with `RETURNING` or `UPDATE ... FROM` got `40001`, and a lone `INSERT ... SELECT` was run again until its timeout.

**Cause:** such a transaction takes several calls to the source, and any commit between two of them spoils it. Only a lone statement was tried
again, and each try was as likely to lose.

**Fix:** `Rerun` marks the output, the prepared statements and the messages at a transaction's start. While nothing has been sent to the client, a conflict
goes back there. That alone left a fifth of the strings failing after 20 tries. So from its third try a transaction insists: commits that would spoil it wait.

**Test:** `RerunsTest`. **Cost:** those commits wait until it ends, or has been silent for 1 s, doubling with each try up to 64 s. There is no way back
after a Flush, a COPY, the use of a held cursor, answers of a hundredth of the heap (16 MB at most), or messages of twice that.
