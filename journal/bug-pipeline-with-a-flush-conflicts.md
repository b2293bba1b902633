# A pipeline with a Flush conflicts (open)

**How it shows.** Writes that are sent with their commit get `40001` if part of the answer has been sent already.

**Cause.** The gateway [runs such a transaction again](bug-one-query-string-conflicts.md) only while it can take its answers back.

**Tried.** Nothing yet.

**Test.** `bugs/promise/pipeline-with-a-flush-conflicts.py`, expected to fail.
