# A migration of many tables stalled every view

**Found by** the model that fixed [frequent DDL on one table](frequent-ddl-on-one-table-stalls-every-view.md), by reading. `hang/migration-of-many-tables-stalls-every-view` shows it.

**Cause.** Each alteration refuses the moments before its description. Only a table that was itself altered again and again was set aside, and here each is altered once.

**Fix.** Once five descriptions over a second have left no moment, the tables that are altered next are set aside, until a moment is found.

**Weighed and dropped.** To go on setting tables aside until the migration ends would keep other views fresher, but would fill every altered table's views again.

**Test.** `RestlessnessTest`, and the script, in which the other view was 13.2 s behind under 0.4.0 and is now 1.6 s behind, in one run each on a busy machine. With each table rewritten too, it was 1.3 s behind.

**Cost.** The views of a table that is set aside are filled again. The table is not copied.
