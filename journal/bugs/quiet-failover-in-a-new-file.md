# A quiet source's failover, just after its log entered a new file

**Seen.** `aQuietSourceWithNoSynchronizedSlotGoesOnByACopy` failed in one full check, and twice in 21 repeats under load.

**Cause.** The test kept writing until it saw two more digests, and then stopped the primary. In the failing run the last digest was at 83,156,696, and the log had passed into the next file, at 83,886,080, a moment
before the shutdown. A server that is shutting down takes no login, so no later digest could be had, and the promotion recycled the earlier file. No evidence was left, and the source rightly stopped for `RESYNC`.
Our first guess, an election that lost the digests, was wrong for this run.

**Change.** The test now begins a new file and waits for a digest inside it. It still demands that the last commit's file is gone, that the source goes on, and that it takes exactly one more snapshot.

**Left.** That window still needs `RESYNC` if the new primary has neither a synchronized slot nor any earlier log.
