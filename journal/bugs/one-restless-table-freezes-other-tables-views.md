# One restless table froze the views of others

**Found by** a model testing the clients and connectors (`hang/one-restless-table-freezes-other-tables-views`). 0.4.0 has it too.

**How it showed.** While one table was set aside, widening a column of another stopped that one's view until the first was calm.

**Cause.** Whenever a view is planned again, so is every frozen one. They were all one batch, and so one switch, which waits for its slowest table.

**Fix.** From version 6, each definition that is frozen or waits for a copy is a batch of its own. Those that read each other still switch together. The change itself says so, since a log's replay must not depend on the version.

**Test.** `EarlierIdentitiesTest.aViewThatWaitsForItsTablesCopyHoldsUpNoOther`.

**Cost.** One field. Unrelated views that one migration freezes now come back one by one.
