# One wild clock of two left now() ahead at the founding

Scripts: `hang/one-wild-clock-of-two-at-founding-leaves-now-ahead`, and one that is open: `hang/wild-clock-that-also-wrote-the-cluster-file-leaves-now-ahead`.
A tester who had not written the code found the first. The developer wrote the second, to show where the fix ends.

**How it showed.** A cluster of two machines was founded while the controller's was an hour ahead. `now()` in views kept that time after the clock was put right.

**Cause.** A tie for the first time went to the voters, since [a slow machine](lasting-clock-leap-leaves-now-behind.md) had otherwise held time back. And the first time was final, even if the other machine had yet to start.

**Fix.** Two clocks can't settle it, so there is a third: `init` and `apply --new` note theirs in the cluster file, as `history.founded`. A tie goes to the side that is nearer to it. If the file is old, that is the earlier side,
whose error ends when its clock is set. While some machine is silent and no view reads the time, the leader asks again, and sets the time back if the answer has changed.

**Tests.** `MomentClockTest.theClusterFileSettlesATieAtTheFounding`. Its two cases of a wild clock were seen failing without the fix. The script is ok, and so is `one-slow-worker-machine-holds-now-back`, in one run each.

**Cost.** One of two machines that is slow at the founding holds `now()` back until its clock is set, if it is slow by less than twice the file's age. A new leader of a young cluster with no view over `now()` polls the clocks once, or until every machine has answered.

**What has no fix.** Say `init` ran by the controller's clock, and the other machine is an hour behind both. Either that machine is slow, or the controller's is wild. The two runs differ only in what the true time is,
which no node sees, so a view gets the same time in both. `one-slow-worker-machine-holds-now-back` requires the controller's, and the open script the other. A view that is created before the other machine has ever answered has only one clock to go by.

**Rejected.** Starting from the earlier side and following the voters after 30 s would pass all three scripts, but only because they put the clock right sooner than that.

## The script was once not reached

In one run of ten scripts side by side, its first `INSERT` failed for 60 s. The log was not kept, so the cause is likely and not proven.

libfaketime makes a semaphore and a file in `/dev/shm`, named by the process's id. Each script has process ids of its own, but all shared that folder. A process that finds the file without the semaphore exits at once, with
`shm_open failed: File exists`. That was seen by making the state by hand, and once in 60 races of two processes with one id. The folder still had a half-made pair from the minutes of the failed run. A new source waits for all three of its voters,
and these scripts start each node once and discard its output. With one voter left out, `CREATE TABLE` worked and every `INSERT` got `57P03`. `testing/bugs/runner.py` now gives each script its own `/dev/shm`.

Wrong guesses: `to_timestamp` and the wild clock itself do no harm. 147 simulated foundings, with late starts and pauses of every node, all took their first writes. With four such clusters on four busy cores,
it was `CREATE TABLE` that failed, as the controller could keep no leader.
