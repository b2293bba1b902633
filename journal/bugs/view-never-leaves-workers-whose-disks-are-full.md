# A view never leaves workers whose disks are full

Script: `hang/view-never-leaves-workers-whose-disks-are-full.py`. **Found by** a model testing the core.

**How it showed.** With two of three workers' disks full, each began a new view about 70 times in 45 s. The third never did, and `waiting_for` said only that it was filling.

**Cause.** A range that fails for its disk reports only `FAILED` and a sentence, so the controller seats the next run as it seated the last.

**Fix.** The controller knows that sentence, which 0.4.0's workers send too, and puts the worker's disk on probation. `Seating` gives such a worker a run only if no other can have it.
`waiting_for` names the disk until the view is published.

**Rejected, on paper.** Shunning it like a sick worker. That drains its other runs, which may need no disk, and `SickWorkers` shuns nobody unless each copy has a healthy worker.

**Test.** `FullScratchSimulationTest.aViewSaysThatItsWorkersDisksAreFullAndFindsTheOneWithRoom`.

**Cost.** None measured. A standby for which only a full worker is left is still tried there again and again.
