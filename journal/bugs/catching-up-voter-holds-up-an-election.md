# A voter that is catching up holds up an election

CI found it, in `FiveVotersSimulationTest`, once a new cluster version had shifted the seed's draws.

**How it showed.** A source lost two of five voters to a loss of power, and had no leader for 3 s.

**Cause.** A member stops its engine while it fetches from the leader, so it can't vote. If the leader then falls silent, it waited out its call's 3 s, though the majority needed it. Three voters met the same after one loss.

**Fix.** The fetch ends once its source has been silent for the failure timeout and another member has asked for a vote.

| option | why not |
| --- | --- |
| A shorter timeout for the call | The budget for catching up may hold a reply for 0.6 s, and a checkpoint's pieces are lost with the attempt. |
| End it at any request for a vote | A member that can't hear the leader asks again and again, so a long fetch would never end. |

**Test.** `FailoverTest.aMemberThatIsCatchingUpFromALostLeaderHelpsToElectTheNext` took 3.1 s without the fix, and wants under 1 s.

The same shift failed `HistoryTest.theFolderOfACopyThatWentItsOwnWayIsNotFollowed`, which was wrong. It took a copy that has had only elections to know of no commit of its own, but a follower that gets an election's entry late
stores it with the news that it is committed, and then rightly stops. The test now picks a folder that has the property, and asserts what it did.
