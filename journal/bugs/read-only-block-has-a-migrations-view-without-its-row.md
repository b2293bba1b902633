# A read-only block had a migration's view without its row

Script: `wrong/read-only-block-has-a-migrations-view-without-its-row`. Found by a model checking a record of requests.

**How it showed.** Migrations each replaced a view and recorded themselves. Now and then a `READ ONLY` block saw the new view and the old record, more often with slow disks.

**Cause.** A moment goes with the catalog of the time at which it was asked for, and lands the rows that this has committed. A migration could commit and switch while the moment was being found.
The moment was then logged after the switch, so the new definition counted at it. It was taken again only if it was logged before.

**Fix.** It is taken again after any switch that ended meanwhile. Landing the rows of the later catalog was rejected, since migrations with no view would then make readers start over too.

**Test.** `MigrationRecordsSimulationTest.aMomentThatIsSlowerThanASwitchDoesNotHaveItWithoutItsRows` runs that load, but passed without the fix too. So far only the script shows the bug.

**Cost.** One more moment for such a read.
