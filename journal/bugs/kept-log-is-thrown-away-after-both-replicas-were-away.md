# The kept log was lost when both replicas were away

Also `kept-log-is-lost-if-the-primary-changes-meanwhile`, `kept-log-is-lost-after-staggered-outages` and `replica-that-missed-the-past-never-fetches-it`.

**How it showed.** Both replicas were killed for 20 s under writes. They then erased their intact logs, and `freshet.changes` gave `72000` for the last 15 minutes. A tester who had not written the code found it with a script.

**Cause.** The primary had only its last 10 s for them. A replica's log is one unbroken stretch, so it had to start again from a copy of the tables.

**First fix.** While no replica kept up, the primary put what left its window into a map that spills. That was lost if the primary changed. By a tester's reading, it also took what lay in a paused replica's socket for delivered.

**Fix.** Replicas report what they have synced, and the primary logs that as `Delivered`. Every voter keeps each later entry: in its window, then in the map, and both in its checkpoints. So the entries outlast
elections, restarts and a voter's lost disk. Capture nodes do the same. They are given up after the log's retention, or when the disk runs short.

**Outages that overlap.** Another tester who had not written the code found two more forms, by reading and then with scripts. A replica that had to copy the tables while its peer was away never asked for the past again.
And once it was fed, the voters forgot what the peer lacked, so the peer gave up the only whole log. Such a replica now reports nothing until it has heard from its peers, and fetches the log of one that has more.
A third tester found that a restart ended that search (`replica-that-restarts-stops-looking-for-the-past`), so a file now marks it.

**Rejected.** Feeding from the consensus log: it reaches back only to the checkpoint before the last, and its indexes are not the replicas' sequence numbers. A word in the log that starts the keeping can come too late,
whereas one that ends it can't. Keeping entries until *every* replica has them would make all voters spill, tables too, whenever one replica is down.

**Tests.** In `DiskUseTest`: `theLogOutlastsBothReplicasBeingAwayUnlessThatIsForLongerThanItIsKept`, `theLogOutlastsEveryVoterWhileBothReplicasAreAway` and `aReplicaThatCameBackWhileItsPeerWasAwayGetsThePastLater`.
The last two were seen failing without the fix.

**Cost.** Every voter's disk while all replicas are away. Otherwise one small entry for each megabyte of log, and at most for each sync of a replica. A replica syncs after an eighth of the window, as well as every 2 s.
It serves nothing while it fetches a peer's log. Format 4 has a new log entry, a new command for capture nodes, and two new pieces in checkpoints.
