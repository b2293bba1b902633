# Another table's DDL kept a replacement from ending

**Found by** a model testing the clients and connectors (`hang/another-tables-ddl-keeps-a-replacement-from-ending`). 0.4.0 has it too.

**Cause.** Whenever any view of a source was planned again, every pending replacement over that source was given up. Its gateway sent it again, and the fill started from nothing.

**Fix.** From version 6, one is given up only if its own tables have changed, or it would share a switch with a view that is planned again.

**Test.** `EarlierIdentitiesTest.aViewThatWaitsForItsTablesCopyHoldsUpNoOther`.

**Cost.** None.
