# Commands trusted the file that an interrupted `drain` had left

**How it showed.** After Ctrl-C on `drain`, the controller finished it, but `status` went on listing the nodes that had left. If those were a shard, `backup` failed, and `restore` stopped the other
stores and left them so. A tester who had not written the code found that (`restore-after-an-interrupted-drain-stops-every-store`). Once `up` or an agent had brought the file up to date,
the same `drain` failed with "no node named", which had been a suspect.

**Cause.** Commands asked for the membership only on a cluster of several machines. And `drain` knew a departed node only while the file still named it.

**Fix.** Every command asks. `restore` saves what it hears, takes the voters from the file's nodes rather than from its map of shards, and doesn't wait for voters that are draining.
A folder keeps a mark for each node that has been taken out of its file, and `drain` passes over those.

**Test.** Two more assertions in `RepairTest.upLearnsOfADrainThatOutlivedItsCommand`. The test failed before, at the first. The script passes.

**Cost.** A command waits up to a second if no controller or gateway answers. In a folder whose file was copied in after a node had left, `drain` still takes that name for a mistake.
