# An empty member of a MySQL SET merges two keys

Script: `lost/mysql-set-with-an-empty-member-merges-two-keys`. Found by a model testing the fixes.

**How it showed.** A primary key had a column `SET('', 'cold')`. Rows with the values 0 and 1 became one row, both in the copy and from the log, with no error.

**Cause.** A `SET` is stored as its text, and an empty member adds nothing to that.

**Fix.** None yet.
