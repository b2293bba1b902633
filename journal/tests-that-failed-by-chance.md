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

## An empty file that was missing after a loss of power

In one later run of `power-loss-after-a-spill-loses-the-source`, on ext4 without a journal, one voter found a checkpoint's empty `.log` damaged or missing,
though it and its folder are synced. No row was lost. The node's log was not kept, and the failure has not been reproduced.
A checkpoint now opens without a file that its manifest knows to be empty.

Why it was missing is not known. The kernel may skip an inode that it has begun to write back. But that file sorts early, so it may also be the first to be missed of a
checkpoint whose other files are gone too, harmlessly if that was just replaced. The script looks only for a missing `.log`, so it would not show this now, unless rows were lost.
