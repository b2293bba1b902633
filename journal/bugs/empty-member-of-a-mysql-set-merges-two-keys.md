# The empty member of a MySQL `SET` merged two keys

**Found by** a model testing the connectors.

**How it showed.** A primary key had a column `SET('', 'cold')`. Rows with the values 0 and 1 became one, with no error.

**Cause.** A row was stored under its key's text, and MySQL shows those values alike.

**Fix.** In a stored key the empty member always leaves a comma. The column's value is still MySQL's text. Leaving such tables out would have refused many that are answered rightly. It costs nothing.

**Tests.** `MysqlTablesTest.keysThatDifferOnlyByASetsEmptyMemberAreTwoRows` and `lost/mysql-set-with-an-empty-member-merges-two-keys.py`.
