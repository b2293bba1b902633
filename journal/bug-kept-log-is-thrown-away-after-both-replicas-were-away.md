# The kept log was lost when both replicas were away

**How it showed.** Both replicas were killed for 20 s under writes. They then erased their intact logs, and `freshet.changes` gave `72000` for the last 15 minutes. A tester who had not written the code found it with a script.

**Cause.** The primary had only its last 10 s for them. A replica's log is one unbroken stretch, so it had to start again from a copy of the tables.

**Fix.** While no replica keeps up, the entries that leave the primary's window go into a map that spills, and are fed from there. A capture leader does the same. It is given up after the log's retention, or when the disk runs short.

**Rejected.** Feeding from the consensus log: it reaches back only to the checkpoint before the last, and its indexes are not the replicas' sequence numbers.

**Test.** `DiskUseTest.theLogOutlastsBothReplicasBeingAwayUnlessThatIsForLongerThanItIsKept`.

**Cost.** The primary's disk, while all replicas are away. Nothing otherwise.

**Open.** Only the primary has those entries. If it changes while all replicas are away, they are lost as before: `kept-log-is-lost-if-the-primary-changes-meanwhile`. Having every voter keep them, on a word in the log, has not been tried.
By a tester's reading, what lies in the socket of a paused replica also counts as delivered until its link is full.
