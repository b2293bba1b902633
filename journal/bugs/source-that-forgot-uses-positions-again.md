# A source that had forgotten used positions again

**How it showed.** After two of a source's three disks were lost, a new commit got a position that had been acknowledged before. It was left over from
[the views' side of the same loss](view-goes-wrong-for-good-after-a-source-forgets.md), where the developer also saw by reading that a lagging worker could read the new history while the controller was away.

**Cause.** The controller's bookmark stopped only moments. The primary took writes without it.

**Fix.** A primary whose voters have mostly restarted logs a *doubt*, and answers nobody until the controller has checked its bookmark. If that fails, requests get `57P03` with the reason. So there is no new history
for a worker to read. When no view reads the source any more it goes on, but from a position that is the time in microseconds, as after a restore. It skips so too after most voters came with empty folders,
even if the bookmark holds: commits that came after the last moment may be gone.

A first version also skipped after two voters of an idle source had been replaced one after the other, since a voter counts as emptied until it has seen a command. The developer saw that by reading, and a tester who had not written the code with `disks-replaced-one-at-a-time-skip-positions`.
The primary now commits an empty one while any voter counts as restarted. That went on twice a second for a voter that had gone again, as the developer saw by reading, so it now ends when the voter is silent
(`DiskUseTest.anIdleSourceLogsNothingForAVoterThatWentAgainAsSoonAsItWasBack`, seen failing without that).

**Rejected.** Refusing only once the controller has spoken leaves the time before that, and all of it while the controller is away. Keeping the doubt in memory loses it at the next election, since any command clears the group's own.

**Tests.** `ForgettingSimulationTest`. Two of its tests relied on writes to a source that has forgotten: one now expects them to be refused, and the other drops the views by name and not with their table.
The source's own fixtures have no controller, so their probe stands in for it.

`anIdleSourceThatLosesItsDisksOneByOneSkipsNoPosition` also passed without the empty command: an emptied voter settles as it replays the present term's old commands.
`aVoterThatCameBackEmptyToAnIdleSourceDoesNotCountAsLostWithTheNextOne` begins a term that has none, and forces the election. It was seen failing without the empty command.

**Cost.** After most of a source's voters restart, its writers wait for the controller, and get `57P03` after 10 s, [unless its replicas vouch for it](restarted-source-takes-no-writes-without-the-controller.md). A source that loses two disks has a gap in its positions, even if the third had everything.
There is a new log entry, and a field in checkpoints.

**Left.** Two folders that are old copies, not empty, and lack only commits that no moment had covered, look like any restart.
