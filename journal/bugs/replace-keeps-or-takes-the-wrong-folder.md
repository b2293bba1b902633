# replace kept a bad folder, or took a live one

Found by a tester who had not written the code: the first two in use and by reading, the third by reading.

**How it showed.** `replace` of a paused node moved its folder aside, and then failed because the node was running. Under an agent, `replace` with no
`--host` said that the agent would start the node, and left it failing on its old folder. Two backups at once could wake each other's paused store voter in mid-copy.

**Cause.** A node that didn't answer was taken to have no process. An unchanged address is no change of the membership, so no agent heard of it. Nothing
kept two backups apart.

**Fix.** `replace` refuses a node that still has a process. One that keeps its address has its folder set aside if that is at hand, and otherwise the command says
that it is not. Backups take a lock while they copy a shard.

**Tests.** `LifecycleTest.aVoterThatIsOnlyPausedKeepsItsFolder` and `MachinesTest.isRestoredFromItsBackup`. The backups' race was not reproduced, and has no test.

**Cost.** None.
