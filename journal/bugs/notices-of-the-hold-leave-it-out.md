# The hold was left behind or missing, and nobody was told

**Found by** a model testing the clients and connectors (`promise/drop-source-does-not-name-the-hold-that-it-leaves`, `promise/hold-that-lacks-a-new-table-blames-a-slow-commit`).

**How it showed.** With the primary down, `DROP SOURCE` named the slot that it left, and not the hold's triggers. And when a new table had no trigger, a view that stood still blamed a slow commit.

**Cause.** The hold was tried, and so named, only on a server whose slot had been dropped. The probe knows only that a hold is installed, and not on which tables.

**Fix.** `DROP SOURCE` gives the command whenever it has reached no primary. `waiting_for` names the new table as a cause, with its remedy. It doesn't say which cause it is: that needs a look at every table's triggers, four times a second.

**Test.** `PostgresWaitsTest.aSlotOnAnotherClusterGoesAndAHoldThatMayBeLeftIsNamed`. Only its script shows the second.

**Cost.** The notice also comes for a source that never had a hold.

The same tester found that `REMOVE HOLD USING` a URL of another database succeeded, and removed nothing (`promise/remove-hold-in-another-database-succeeds`). The URL must now have the source's database, and lead to a run of one of its servers as far as those answer. The same test has it.
