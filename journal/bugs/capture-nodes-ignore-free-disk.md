# Capture nodes ignored their free disk

**How it showed.** Found by reading: a database bigger than their disks would stop all three.

**Cause.** Only `postgres.data_bytes` was checked.

**Fix.** A source stops, and says why, while a majority of the nodes have less free than `consensus.disk_reserve_bytes`. That is checked at every batch, and every piece of a copy.

**Test.** `PostgresDiskTest`. With the check taken out it fails, as the source streams.

**Cost.** None.

On file systems of 450 MB, a database of 480 MB stopped its source with 222 MB used, both as a stream and as a snapshot. No node ended, and it went on when they were made bigger.

## Disks that the release had filled

**How it showed.** The developer filled them with 6086a119 (`capture-nodes-that-a-release-broke-cannot-start`). With this build the nodes filled them again as they replayed their logs, and `up` failed.

**Fix.** A node doesn't open a source while it has less free than the reserve and than the source's files take. It says so in its status, and opens the source when there is room, or deletes its files when it is dropped.
Deleting them at once would have lost the proof of the server's history, and could leave one voter of three with a log.

In a later run one node had room to open the source, and then no quorum, so `up` waited for it. A node on a nearly full disk now counts as ready.

**Test.** `CaptureSimulationTest.nodesThatStartOnFullDisksStayUpAndGoOnWhenThereIsRoom`.

**Cost.** A node that starts on a nearly full disk doesn't vote for a big source until there is room.

## Scratch files that passed for room

**How it showed.** By reading, the developer saw what was left. A node's scratch files are freed when it starts. If they took more than the reserve, it opens the source and may fill the disk again. It then needs more disk, as its message says.

A tester who had not written the code could not show that. Under 0.2.0, on file systems of 600 MB, a transaction of 400 MB that repeated one value did not fill two disks in a minute. One of varied values filled one disk,
but the folders held 1 MB each once the cluster was stopped, and this build started with no node out of space in the next 15 s. Neither try reached a full log beside big scratch files.

The developer then showed it with 20 MB of memory for tables and checkpoints put off (`capture-nodes-refill-their-disks-with-scratch`). On file systems of 900 MB, two nodes of 0.2.0 ended with 646 and 463 MB of scratch files.
With this build both replayed their logs, and ended again within 10 s.

**Fix.** A start measures the scratch files that it frees, and that space does not count as free until the sources are open. The figure is kept through further starts. `up` doesn't wait for capture nodes while one has a source unopened, since the others may have no quorum.

To watch the disk and close the source in time was weighed on paper. It would be a race: those nodes went from the reserve to nothing in under 3 s.

**Test.** `OpeningRoomTest` and `RocksMapTest.aStartCountsTheScratchThatItFrees`, which are of new code. The script failed without the fix.

**Cost.** A node whose disk was nearly full when it stopped leaves a big source unopened, even if it could just have opened it.

## A copy's backlog

By reading, the developer found that the changes of a table that is being copied could fill the leader's disk, since only a majority's was checked. A backlog now gives up its edits below half of the reserve, and the
copy starts again. `BacklogTest.editsThatTheDiskHasNoRoomForAreGivenUp` shows it.
