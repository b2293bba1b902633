# An upgrade lost acknowledged DDL, and committed a refused migration

**Found by** a model testing the operator's tools.

**How it showed.** After the upgrade from 0.3.0, a table was gone with its rows and a revoked role read again, if two replacements had once overlapped. In another folder, a migration that 0.3.0 had
refused took effect, and dropped a table. Sixteen seconds of random DDL from two connections spoiled three upgrades of three.

**Cause.** Formats 2 to 4 logged requests without outcomes, and `ControllerState` judged them again by the live rules. 0.4.0 joins more drafts into one switch, so it ignored the logged closing of each,
and then refused all that rested on them. It also passes over an index whose view the same batch has dropped, so it accepted what 0.3.0 had refused.

**Fix.** [The old rules are frozen](../replaying-earlier-logs.md), and a log is read as the last release to run on its folder read it. A change that no such release can have logged stops the voter.

**Test.** `EarlierLogsTest`, on recorded logs. It also shows that 0.4.0's own code, which has the bug, makes another catalog of one of them. `NodeFolderTest` has a conversion that is cut short. On real processes:
`lost/upgrade-forgets-ddl-after-overlapping-replacements.py`, `lost/upgrade-commits-a-migration-that-was-refused.py`, and `lost/upgrade-changes-a-random-history.py`, which also empties a voter.

**Wrong guesses.** That one frozen copy, of 0.3.0's rules, would do. And that a note in each converted folder would be enough, which left out a voter that comes back empty.

**Cost.** Repeated rules. A folder of 0.3.0 or earlier goes straight to cluster version 6.
