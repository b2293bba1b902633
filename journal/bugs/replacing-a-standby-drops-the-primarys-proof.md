# Replacing a standby dropped the primary's proof

**Seen.** `aStandbyThatIsLostJustAfterTheFirstSnapshotCanBeReplaced` timed out in one full check of three.

**Cause.** Since a start time no longer proves a server's history, a session that has lasted does. `ALTER SOURCE` closed every session and opened new ones, so the primary lost its proof at the very moment when a
new standby needed it. The test still passed whenever the primary happened to keep the log from before `pg_basebackup`, whose checkpoint races with the old standby's feedback. With that log recycled first, it failed in the same way.
So it was no flaw of the test: a user who replaced a stuck standby could be sent to `RESYNC`.

| option | verdict |
| --- | --- |
| Have the test keep more log | Hides it |
| Keep the old link open until the new one has logged in | Overlap proves nothing, since the two sessions may be with a machine and its clone |
| Keep the lookouts, and change their duties | The leader's mark and its authority would have to change under them |
| **Hand the session itself to the new lookout** | Built: `Connector.relink`, `Lookout.inherit`. Only a proven session passes, only to a URL that logs in alike, and not across a `RESYNC` |

A primary that was compared before a snapshot now counts as proven at once, and not from the stream's first look.

`PostgresLastingSessionsTest` forces three cases: the replacement, the same after the session has ended (which must stop), and a standby that has lost its slot and its log but not its session.

**Left.** Sessions belong to the leading capture node. After an election, a server with no slot and no log of the last commit needs `RESYNC`.
