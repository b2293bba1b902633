# A costly key holds the primary's loop

Script: `hang/costly-key-holds-the-primarys-loop`. Found by the developer, by reading, during [the work on held loops](../held-loops.md).

**How it showed.** With `WHERE id = ($1 ~ '...')::int`, the primary answered nobody until it had the value, and was unseated meanwhile.

**Cause.** Conditions and assignments were metered, but not the values that a key or an indexed column is looked up by.

**Fix.** `RowFinder` takes those through the same detour. No attempt failed.

**Test.** `StatementsTest.commitsOvertakeAReadWhoseKeyIsCostly`, for a key and for an index.

**Cost.** One more metered call for each statement that has a key. Other long transactions of the source wait for such a value, since its statement has yet to read anything.

**Left.** A model testing this showed that wait (`promise/read-by-a-costly-key-holds-up-writers-of-other-tables`). The lane sets a read aside only once it has its candidates. No fix was tried.
