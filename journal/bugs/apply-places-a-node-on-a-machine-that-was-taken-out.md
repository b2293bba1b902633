# `apply` places a node on a machine that was taken out

Script: `promise/apply-places-a-node-on-a-machine-that-was-taken-out.py`. **Found by** a model testing the operator's tools.

**How it showed.** Through another copy of the cluster file, `apply --workers 3` chose the machine that was gone, as the idlest, and waited for it.

**Cause.** `LayoutDrift` infers other copies' edits from the membership, which has nodes but no machines.

**Rejected.** Taking a machine out of the layout once its last node has gone. With fewer workers a machine can be empty and still wanted, and the editor's own copy would lose it too. The membership has to name the machines.

**Fix.** From cluster version 6, `apply` logs its layout's machines together with the nodes that join. Each copy merges them machine by machine, against those that it last heard of, so an edit that waits in it stays.
That also passes on a new machine's roles, which other copies took for "any". Logging the machines by themselves first would have let other copies lower their numbers in between.

**Test.** `LayoutDriftTest.aMachineThatAnotherCopyTookOutGetsNoNode`.

**What the fix broke.** A model testing it found that 0.4.0 calls a file with the new field invalid, before it looks at the version (`promise/earlier-release-calls-a-raised-cluster-file-invalid`). That release can't be changed, and refuses unknown settings in the same way.
A second file would be lost from every copy. So the field's name states the version, which makes the message a hint and no more. This release looks at the version first.

It found three more.

| script in `promise/` | cause | fix |
| --- | --- | --- |
| `machine-taken-out-of-an-upgraded-cluster-comes-back` | A copy that had never heard of any machines took an empty one for its own edit, and now spread that. | The raise logs the machines, and a restore writes them. A copy from before the raise that lists an empty machine can still bring it back. |
| `old-copy-drops-a-machine-that-got-a-voter-again` | `replace --host` logs no machines. | A copy keeps any machine that has a voter of a source or of the controller. |
| `interrupted-apply-adds-a-shard`, which 0.4.0 has too | A shard that was to leave still counted while any of its voters could stay. | It counts only if all can. `LayoutDriftTest.aShardThatStandsInForAnotherRaisesNoNumber`. |

**What those fixes broke.** Another model testing the operator's tools found two regressions of them.

| script in `promise/` | cause | fix |
| --- | --- | --- |
| `raise-from-an-agents-folder-undoes-the-layout` | The raise logged its own copy's machines, though under 0.4.0 no edit ever reached another copy. | The raise logs none. Until the first `apply`, an agent's copy counts as unedited, and takes what that logs. `LayoutDriftTest.anAgentsCopyLosesAnEmptyMachineAtTheFirstLayoutThatIsLogged`. |
| `replaced-store-voter-lowers-the-number-of-shards` | A shard with a voter on a machine for workers counted as drained. | A node that has only moved still counts. `LayoutDriftTest.aVoterThatIsReplacedOntoAMachineForWorkersLowersNoNumber`. |

**What the first of those broke.** A third such model found `upgrade-makes-a-spare-machine-forget-itself`. A spare is listed only in its own copy, so that copy is edited, and the first `apply` took the spare out of it.
No lost voter was then replaced. The copy of a machine with no node now keeps its edits (`LayoutDriftTest.aSpareMachineStaysInItsOwnCopyAtTheFirstLayoutThatIsLogged`).
So an emptied machine that is taken out by that first `apply` goes on offering itself until its agent stops, as in 0.4.0.
