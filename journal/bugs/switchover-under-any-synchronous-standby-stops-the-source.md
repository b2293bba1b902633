# A switchover stopped a source whose servers take any synchronous standby

**Found by** a model testing the clients and connectors (`hang/switchover-under-any-synchronous-standby-stops-the-source`).

**How it showed.** With `synchronous_standby_names = '*'`, the source stopped for good after a switchover, though the old primary was back as a listed standby.

**Cause.** The only slot was on the new primary. That may not be read, since it would take Freshet for a synchronous standby, and nothing else was considered.

**Fix.** Such a primary's slot counts only while no standby follows it. Otherwise the standby gives a new snapshot.

**Test.** `SurveyTest`.

**Cost.** That snapshot. To spare it, the primary would have to be read for a moment, and could then acknowledge commits that no standby has.
