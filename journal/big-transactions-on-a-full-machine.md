# Big transactions on a full machine

The aim: beside a transaction of a million rows under full Lumen, or of ten million, views and other commits stay within 500 ms. A `COPY` takes 7 s for each million, and five statements in a row are no worse.
[The last entry](big-statements-beside-load.md) left views at 1 s. We looked at each node's collections and at samples of its CPU time, second by second.

```sh
./freshet bench --big copy,update,delete --profile
./freshet bench --big copy --big-rows 10000000 --profile
```

Each figure is one run on 32 vCPUs that ran little else. **Every run is void**, since the driver waits for a core as the nodes do: it was 24 to 67 ms late at p99, where not said otherwise. That time is in the figures.
Each run recomputed only 3 or 4 views, and none was wrong. Those on the Xeon had a sampling profiler in every node.

## Results

The worst until 15 s after the acknowledgement. The last column is for the slowest of the bystanders, a transaction of ten statements or of 3,000 rows.

| | statement | acknowledged, s | freshness, ms | Lumen's commits, ms | bystanders, ms |
| --- | --- | --- | --- | --- | --- |
| `81765ca2`, Xeon | `COPY` | 9.5 | 834 | 496 | 978 |
| | `UPDATE` | 7.0 | 320 | 351 | 814 |
| | `DELETE` | 7.6 | 603 | 352 | 602 |
| with changes 1 to 5, Xeon, five in a row | `COPY` | 8.8 | 879 | 229 | 492 |
| | `UPDATE` | 6.8 | 530 | 297 | 513 |
| | `DELETE` | 7.5 | 489 | 264 | 488 |
| | `COPY` | 8.7 | 420 | 303 | 477 |
| | `UPDATE` | 7.7 | 492 | 831 | 908 |
| `0cba8b68`, with all, EPYC | `COPY` | 8.0 | 413 | 343 | 511 |
| | `UPDATE` | 6.8 | 328 | 246 | 502 |
| | `DELETE` | 7.0 | 474 | 288 | 473 |

The EPYC is another machine, and keeps its memory, so the last three rows don't show what the changes gained. In the fifth statement the primary spilled, and the stores' syncs took 0.26 s.
Between the first two, with no big statement under way, commits once took 0.85 s. We did not find why.

| `COPY` of ten million | acknowledged, s | freshness until then, and after, ms | Lumen's commits, ms | bystanders, ms |
| --- | --- | --- | --- | --- |
| all changes, Xeon | 56 | 529, **2,634** | 405, **7,915** | 769 |
| `0cba8b68`, EPYC. The vCPUs waited 43 s for the host, and the driver was 180 ms late. | 86 | 835, 610 | 1,120, 225 | 954 |
| the same. They waited 192 s, and it was 952 ms late. | 103 | 680, 885 | 3,749, 202 | 1,634 |

## Where the time goes

The first `COPY` of a million, in cores, before and with changes 1 to 5:

| | computing | sending and other kernel | collector | compiler | threads waiting for a core | for the disk |
| --- | --- | --- | --- | --- | --- | --- |
| workers | 5.3, 5.5 | 0.6, 1.4 | 1.2, 0.8 | 1.0, 1.1 | 8.1, 9.5 | 0.1, 0.1 |
| gateways | 2.4, 2.4 | 1.2, 1.5 | 0.6, 0.5 | 0.4, 0.3 | 4.5, 4.4 | 0, 0 |
| stores | 1.3, 1.4 | 0.3, 0.6 | 0.8, 0.4 | 0.4, 0.4 | 1.5, 1.6 | 0.4, 0.2 |
| voters | 1.4, 1.4 | 0.4, 0.7 | 0.4, 0.3 | 0.2, 0.2 | 1.9, 1.9 | 0.7, 0.5 |
| replicas | 0.8, 0.8 | 0.2, 0.5 | 0.4, 0.2 | 0.3, 0.3 | 0.7, 1.0 | 0, 0 |
| driver | 1.7, 1.7 | 0.9, 1.1 | 0.1, 0.1 | 0.1, 0.1 | 4.5, 6.6 | 0, 0 |

| phase | before | after | why it took so long |
| --- | --- | --- | --- |
| The rows are in the workspace, s | about 3.4 | about 3.3 | They take 1.1 s of the primary's loop, which Lumen, its pauses and waits for a core leave little more than a third of. |
| Shadows have read the last piece, s from their start: the first, the last | 5.9, 7.0 | 6.0, 7.0 | Pieces are paced by other commits' latency. |
| They have read the seal | 9.0, 9.1 | 8.1, 8.3 | Their last steps, the forks and the mirrors' sorting. |
| Half, 90% and all views have it, ms after the acknowledgement | 214, 527, 594 | 144, 251, 270 | Before, the last group was hashing an index: change 2. |

**The limit.** The `COPY` costs about 95 CPU seconds beyond Lumen's own. Lumen and its driver leave 16 cores, so that is 6 s with no core idle, and 9 s if a fifth is to stay free for bursts.
Without Lumen beside it, the primary's loop would set a floor of about 2 s. So we are within twice the limit, and on this machine the two aims pull against each other.

## What was changed

Only the first was timed alone. For the others, the gain is the work that the profile showed, or that a test counts.

| | found | change | gain by itself |
| --- | --- | --- | --- |
| 1 | Pauses of 100 to 250 ms in every role | [Room in the heap](room-in-the-heap.md), `13c5b27b` | A test program's worst stall fell from 81 or more to 34 ms or less. |
| 2 | One group switched 0.4 s after the others. We took it for the wait of 0.5 s for a reader's moment. It was an index coming back from a small file, with all of the big step's rows at once. | An index with over 2 MB of changes stays in its bag until they are written, `e339b08d` | That run's steps had waited for 0.7 s of such hashing, within 1.3 s. |
| 3 | The second statement with `cost >= x` started a range index, though it changed a seventh of the table. Building it took a third of the primary's loop, and no merge could then be slow. | Wide ranges of many rows start none, `6dc450e2` | The index had taken 1.4 s of that loop in the 7 s of the `DELETE`. |
| 4 | We guessed that a `COPY`'s parser and the primary took turns. | Eight loads may be unanswered, in place of four, `e4fe891a` | **None seen.** |
| 5 | Replicas looked up each row that a merge replaced, only to keep the table's size: a quarter of their loops, for over half a minute. | They note the old rows' lengths as the pieces come, `02be0af6` | A test counts under 600 lookups for 6,000 rows, against one for each. |
| 6 | Gateways still grew inside pauses. | Room for a mixed collection too, `daee913b` | Not timed apart. |
| 7 | A `COPY` after a `DELETE` spent 22 CPU seconds on merging and writing workers' files, against 1 in the first. | Merging all of a bag's files waits for big steps to end, `b55631d6` | Not timed. |

## What stands in the way

- **Cores.** While shadows compute, 21 to 28 threads wait for one, though 4 to 7 are idle on average. A gateway's pause with eight threads then takes about as long as its CPU time.
  Linux gives each node's session an equal share, so the busiest nodes' threads weigh least. Lowering the other nodes' shares, and fewer threads for shadows, are both untried.
- **The first statement of a cluster.** Its shadows run code that has yet to be compiled, on a machine that is full. That is our guess for the 879 ms.
- **The disk, after ten million rows.** Seven seconds after the seal on the Xeon, every node's syncs took 0.3 to 0.7 s, until the run ended 9 s later. The device took 500 MB a second.
  The old holders were making up for the transaction, the stores were writing checkpoints, and the source's nodes were merging. `timed/ten-million-rows-stall-commits.py` has that run.

We blamed the kernel's own writing back for that stall, and had workers' spare threads write their files themselves once the machine's unwritten pages near its mark. That is the commit "Have spare work write its own files before the kernel floods the disk".
On the EPYC there was no such stall, with it or without, and those pages peaked at 4.8 of 8.6 GB, so it never acted. It was taken out again. The other suspect is discards: up to 1.4 GB were freed in one second, soon after the seal.
The next run on a machine that stalls should sample `/proc/vmstat` and the device's counters.

| not built | why it may help |
| --- | --- |
| The old holder starts again from a copy of the new, and makes up for nothing | It halves the workers' work, and much of their writing falls in the stall. |
| Log a `COPY`'s pieces while its rows still arrive | The first 3 s have cores to spare. But an open transaction can be overtaken or rolled back in part, and a piece can't. |

## An `UPDATE` of 3 million rows in PostgreSQL

`timed/big-update-puts-a-postgres-source-behind.py`, with no change to capture itself. We did not run the earlier code beside it, so we can't say that the room in the heap is why it passes.

| | the `UPDATE`, s | the server has sent it after | it shows after | another view, at worst |
| --- | --- | --- | --- | --- |
| `0cba8b68`, the EPYC to itself | 11.3 | 1.3 | 1.6 | 1.5 |
| changes 1 to 4, a busy Xeon | 8.5 | 0.4 | 0.8 | 0.8 |
| all changes, the Xeon beside a simulation and other tests | 11.1 | 1.0 | **6.0** | **5.6** |

In the last run capture had logged only 60% of the rows at the commit. So it keeps up with the server, but has little to spare.
