# Long jobs side by side

**This is not in the tree.** `82108bd1` has it. It passed its simulations, but has not been timed or run on real processes, and the judge's new allowance for `53100` has had no second reader.

A primary ran one long job at a time, and a big commit kept that place until its seal. Every transaction of eight statements or more needs the same place for each of its requests, and so does any statement of over 2,048 rows.
On a busy machine, a transaction of ten statements on another table waited 12 s during a `COPY` of 3 million rows, and 49 s during an `UPDATE`. One-row commits took 0.15 s.

## Options

| option | verdict |
| --- | --- |
| Let the commit leave the lane once its steps have run, and only guard its rows | Not built. It frees transactions on the same table too, but not while the steps run. The seal must then wait for jobs that read its tables and spoil their workspaces, and a job that touches its rows must run again. |
| Check every two running jobs against each other, row by row | Not built. Two single statements could each need the other's rows, and one would have to start again. |
| **Give each table to one job at a time** | Built. A job's tables are known before it starts, from its steps and its kept workspace. Jobs that share none need no check, and every rule of the one lane holds for each table. No message or entry changes. |

## What else they share

- **The room for returned rows** is enough for one long job, so it counts as one more table.
- **Pieces.** Every node gathers those of one transaction at a time. A second big commit waits, with its tables still guarded. One of up to 8,192 rows and 1 MB goes as a single entry instead, so that an insert of 3,000 rows doesn't wait.
- **The seal** takes a position that is known only once it is committed, so all jobs pause for it, as all other commits did.
- **The queue.** In strict order, one request for the big table and a small one would hold up all others on the small one. With no order, it could wait for ever. So it is passed only while it waits for a job that was there before it.

## Tests

`RandomFaultsTest` has a second form with three tables, more long transactions and more wide statements. Its seed 2 got `53100`, which the judge had never met. It now accepts that only if two voters' disks were filled.

`SideBySideTest` first failed for a wrong guess of the test's. Computing takes no simulated time, so an update of 200,000 short rows ended before ten round trips did. It now logs long rows.

## Left

A long transaction still waits for a big one on its own table, and a long transaction's `SELECT` for another long job that returns rows.
