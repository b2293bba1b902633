# A migration was told another's position

Script: `wrong/migration-is-told-anothers-position`. Suspected by a model testing writes.

**How it showed.** Beside other writers, `freshet.changes` at a migration's `freshet.last_commit` had somebody else's row.

**Cause.** Held rows land with whatever news comes first, so no answer had their position. The gateway took the source's head afterwards.

**Fix.** A primary remembers where its last 1,024 landings were, and says so in its answer to the gateway's news. No attempt failed.

**Test.** `MigrationRecordsSimulationTest.aMigrationIsToldItsOwnPositionThoughOthersCommitMeanwhile`.

**Later.** The primary answered for the table's last migration, so one that the next had overtaken still got the head: 7 of 240 did, with four sessions (`wrong/migration-beside-another-is-told-anothers-position`). The news now names the asker's own.

A new primary knew of no landing, so a failover before the answer gave the head too. The landing's entry now names its transaction, and every voter keeps the last 1,024, in its checkpoints too.
A receipt would have needed no new field, but each migration would have taken the place of one of the 16,384 writers that a source remembers.
