# Tests that failed by chance

A full check failed in two tests that had passed on the same code an hour before. Only the last lines of its output were kept, and those named
the tests and no more. The report now ends with each failure's line and message. Both causes were bugs of the product.

## A lock that was still held after its commit

`ActivityTest` commits on one gateway, and takes the same advisory lock on the other. A session queues its release for the loop that has the locks,
and answers its client. That loop reads its sockets before it runs queued tasks, so the other gateway's question could overtake the release.
Eight pairs of clients that pass a lock back and forth 300 times showed it in the first run. The question now goes through the same queue.
To make the commit wait for the release would have cost every such commit a trip between threads.

## A read of a table that gave up under `min_frontier`

`PostgresChangesTest` reads a table with rows of 18 MB, no earlier than its last write.

| tried | failures |
| --- | --- |
| 60 repeats on a quiet machine | none |
| 36, meant to stop nodes at random for up to 0.9 and 3 s | none |
| 18, with nodes and the servers' replication processes stopped for up to 6 s | 3, all `40001`, "lacks source" |

A read of a table gave up once its source had been in no moment for 5 s, though the manual and P23 say that it waits under `freshet.min_frontier`.
It now does, unless the source has stopped for an operator. The output of the original failure is lost, so this is its likely cause, and not a proved one.

## A checkpoint's file that was damaged after a loss of power

In one run of `power-loss-after-a-spill-loses-the-source`, on ext4 without a journal, a voter called a checkpoint's empty `.log` damaged or missing,
though it and its folder are synced. No row was lost, and the node's log was not kept. These trials followed, all on that file system.

| trial | cuts | result |
| --- | --- | --- |
| The script, printing every complaint of every node | 10 | One replica found a table's file damaged or missing, and every row was still there. So it is not only empty files. |
| The script, comparing each saved file before the cut and after `e2fsck` | 36 | Four empty files had other contents, presumably their inodes' last. No node complained, so they were of unfinished checkpoints. Nothing else differed. |
| A model in Python of the same links, renames and syncs, with 500 files | 43 | Nothing was lost. |
| The model with new folders for each cut, to meet [a known harm of `e2fsck`](bugs/commands-never-synced-their-files.md) | 33 | Nothing was lost. |

The likely cause [was found later](bugs/e2fsck-overwrites-synced-files.md). The manual asks for a file system with a journal, and no damage has been seen on one. Three things changed.

- An empty file is now made from the manifest, whatever the disk has under its name.
- A member that was asked for a checkpoint which it had replaced logged the same complaint, of that checkpoint's first file, which is often the `.log`.
  That fits the first failure too. It now only refuses.
- `power-loss-under-load`, which has a journal, now fails if any voter or replica of a source makes that complaint of any file.

A third model seemed to lose hundreds of files. Its six copies were sharing their lists of what had been synced, so it shows nothing.

## A big step into views on disk

`MemoryTest` once passed its minute for a read, at a load of 300 with three other jobs beside the check. The read waits for two million changes to views that have outgrown their store's memory.
The same steps on `5a1436ff` and `270fa685`, side by side with one shard on the busy machine, took 42 to 49 s and 40 to 48 s, so nothing had become slower.
The stores took 95 to 108 CPU seconds, which is about 17 µs for a change on each of three members. Thread dumps of a like load show one loop that looks each row up on disk.
The test's limit stays.

In `90d2f1a5`, three other threads helped to look a piece's rows up. That had been taken for the fix, and gained only 6 to 17%, which is too little for threads in the store. It was undone. The test's steps ran on the old and the new code side by side, on the busy machine, so these are no timings for a quiet one:

| load | before | after |
| --- | --- | --- |
| 144 | 42.3 s | 39.9 s, under a profiler |
| 102 | 52.0 s | 47.6 s |
| 62 | 35.3 s | 30.8 s |
| 58 | 39.1 s | 32.3 s |

A follower's loop fell from 22 CPU seconds to 9, but the helpers took the other 13, and on a busy machine each process gets about one core. So the test can still fail there.
Only less work would help. About a third of the loop's time, and many of the spills, go to summing a step's changes a second time (`Draft.Amendment`), though a step of that size is then not kept.
Appending them to a file instead is untried. It would lose the history of a big step whose changes mostly cancel.

## Simulations that were taken for hung

At a load of about 180, `ClusterSimulationTest` and `MembershipSimulationTest` were stopped after 1,200 s with no test ended. Each of their 16 threads was running, and had got 75 to 135 s of a core. An earlier run had passed in 1,051 s.
The runner itself gives simulations only the cycles that are left over, and then timed them by the wall clock. It now leaves out the time in which their threads wait for a core. One that sleeps is stopped as before, and one that spins after 1,200 s on a core, which can take hours on a busy machine. A model that had not written the change checked it.
