# A replaced voter voted beside its replacement

**How it showed.** A voter hung and was replaced on another machine. Later a second voter restarted on its old cluster file while the controller was away, and the hung one woke.
Those two acknowledged one commit, and the other two another at the same position. One was lost. A tester who had not written the code found it.

**Cause.** The only fence was each node's membership, which is kept in memory and starts from the cluster file.

**Fix.** Each voter's greeting has its address and the version of the membership that it started with. Members keep the latest of each name in their folders, pass them on in their own
greetings, and ignore a process at another address with an earlier version. A member needs a report from every other before it takes part, so it also learns this if its own disk is old. Voters now also take the membership from each other, so that one on an old file finds the replacement without the controller.

**Rejected.** Keeping the whole membership in the folder would let another cluster's folder move this cluster's nodes.

**Test.** `HistoryTest.aVoterThatWasReplacedIsNotHeardByOneThatStartsOnAnOldFile`.
It was seen failing with the fix undone.

**Cost.** Two idle links for each voter, and an empty file for each move.
