# Rows that expire, and totals that don't

**The problem.** Nothing could forget. One retention `DELETE` of 255,000 rows stalled ingest for 7 s and views for 12 s, and erased the old hourly totals. Deleting 100 rows of
2 million took 2 s, since tables lie in the order of their keys' hashes and their indexes knew only equality. Most options below were dropped by argument, and not measured.

## Finding the oldest rows

| Option | Verdict |
| --- | --- |
| The existing index, on the time cut to a second | It can't say which second is the next with rows, and serves no `DELETE`. |
| A B-tree with its upper levels on the heap | A second kind of storage, with its own spills and images. |
| The least and greatest time of each page | Pages are by hash, so each has old rows and new. |
| **A trie in an ordinary spilling map** | Chosen. It spills, and has images for long statements, for nothing. |

A node is found by its depth and path, so a change starts at the depth of the last one. Times that come in order read and write one leaf. The existing trie keeps a count in every node, and so writes the whole path.

Only the leader has it. That needs no log entry and no stored format, and followers keep their tables on disk, where each change of an index would cost a read. The price is a
pass over the table after a failover, during which expiry lags.

## Who says that it is time

A delete can't be taken back, so a primary's own clock won't do: the simulator's clock faults, of up to a day, would empty a table. The controller already keeps a time that follows
a leap only if most machines do. It also has the catalog, so it sends the rules with the time, and no source stores any.

That leaves the order that is late. After `RESET` has returned, and a user has loaded old rows, it must not delete them. A built-in table has fences, so a change of the rule
passes one, and an order counts only for its generation. Capture has none. It finds the rows first, and then has the quorum confirm the rule. In the other order, a row that came after the `ALTER` could be found under the rule from before it.

Capture has no positions of its own either. A step rides on the stream's next one. The leader has worked it out from rows that edits in flight may change, so it carries their hashes and is made whole or not at all.

## Views that counted on nothing going

A top-k over an append table keeps only each key's first rows.

| Option | Verdict |
| --- | --- |
| Never count on it, since any table may be altered | Every latest-position view would keep every event. |
| Refuse the `ALTER` while the table has views | Users add expiry just when the table has grown too big under its views. |
| Copy the table again under a new id | It loses the rows that the topic no longer has. |
| **Treat the first rule as upstream DDL** | Chosen. Capture already freezes and plans again the views that a change of a table no longer suits, before it logs more. It took one more test of staleness. |

The mark is never cleared, since a view that is behind may yet meet a delete.

The old definitions are retired, and those go on being computed unseen. Under faults, both workers then logged that their rows differed from the store's, and were rebuilt: plans that count on no deletes had been given some.
No reader saw a wrong row. That cause was found by reading, and such definitions are now frozen, as those over a table that is being copied are.

## Totals

| Option | Verdict |
| --- | --- |
| A view that ignores deletes by expiry | It no longer equals a recomputation, and can't be filled again after a lost store or a replacement. |
| A sink into a table, which keeps rows that leave through expiry | An hour's count falls for an hour before its row leaves, so the sink must tell those changes from corrections. Late rows meet a total that the view has forgotten. It lags, so a sink that is away loses totals, or holds expiry back. |
| Close each window, and copy it once | It needs a bound on lateness, and drops what is later. |
| **Add each row to a second table in the commit that deletes it** | Chosen. |

Both are ordinary tables of one log, so every frontier, backup and failover has each row in exactly one of them, with no new promise. Rows only enter the totals, so `min` and `max` need no state.
The costs: the user writes the `UNION ALL`, only four aggregates fold, and a rollup can't join.

A row on which the rollup fails stays in its table. Dropping it would lose a total in silence, and stopping would let one bad row fill the disk. An upsert table gets no rollup, since `RESYNC` reads its old rows again.

## In order

At first rows that were due went in any order, and a view of each truck's latest position could go back to an earlier one. It equalled a recomputation, and `bench-events` allowed it. There were four causes.

| Cause | Now |
| --- | --- |
| A step took all the due rows of its bundles, though the next step's bundles had earlier ones. | It takes only rows up to where the next begins. |
| A pass went on beyond a step that a transaction had refused, or that capture had not made, and beyond late rows. | Each step starts from the oldest row. That is one more descent of the trie. |
| A new index is built in the order of hashes, and was used meanwhile. | Expiry waits for it. |
| A big transaction's rows reach the index as they are merged, also by hash. | Expiry waits for that too. |

The first makes each step touch a bundle for one row, if times are far out of order. Pausing between passes, [as before](append-tables.md#rows-that-expire-from-the-middle-of-one), no longer helps with that.

| Option | Verdict |
| --- | --- |
| One step for all that is due | A backlog would be one huge commit. |
| Store the rest of a touched bundle as single rows | One late record in a hundred would undo all bundles. |
| **Sort the rest by time, and cut it into bundles of two, four, eight times as many rows as went** | Chosen. Most rows stay in big bundles, and the pause is gone. |

`ExpirerTest` counts the bytes logged for each byte stored. Rows now go at the first order that finds them due, where they could be 113 s late.

| Times are out of order by | Before | Now | Now, with a backlog of 100 s |
| --- | --- | --- | --- |
| nothing | 1.5 | 1.5 | 1.0 |
| 5 s | 21 | 6.6 | 1.4 |
| 5 minutes | 14 | 10.7 | 8.6 |

Waiting for merges has a price. At first a table that was not merged waited for the next order, and under `INSERT`s of 3,000 or 20,000 rows with no pause, expiry took only 5,000 to 13,000 rows a second.
It now looks again every 2 ms, and takes 14,000 to 17,000, where the old code took 13,000 to 23,000. Those are single runs of 12 s on a busy machine. Several such writers outran both, since expiry makes one commit of 512 rows at a time.

The simulator's computing takes no time, so its tests passed with the old order too: indexes were built and merged between two orders. And a test that scanned the table to watch it held each step up.
So `PartialIndexTest` and `ExpirerTest` drive the `Expirer` by hand, and the simulation's backlog is read by key. Each fails when the old order is put back.

Rows that a rollup fails on are the exception. To start each step before them would cost what stays, and late rows could keep a pass from ever getting past them.

## What it costs

Deleting 100 rows of 2 million by a range took 6 ms from a Python client, against 2 s before, once the second such statement had started an index. The first after a load of 1.9 million rows took 0.43 s.

One run through `psql` on a 32-core virtual machine, at `34845f196`: `ALTER TABLE` gave a table of 2 million pings an expiry in 49 ms, and 848,000 of them went into an hourly rollup in 13.3 s. The hourly view's sums were the
same before and after, and the worst lag sampled was 148 ms. Commits to another table of the source meanwhile had a p50 of 3.5 ms and a p99 of 25 ms.

**The first hour at 50,000 events a second was not finished.** It ran on seven cores of a machine that other work kept at a load of 60 to 370, with events expiring after five minutes into a rollup. From its 10th minute to its 37th the
cluster and its broker had between 11.3 and 15.1 GB on disk, with no trend. Most of that is the replicas' 15 minutes of log, and the latest-position view, which keeps every event that has yet to expire. Then the starved
capture nodes held 20 elections in seven minutes, the views fell over six minutes behind, and it was stopped at 20 GB. No frontier had been wrong. It says nothing of freshness, and memory was not recorded.

**The second ran to its end,** close to `48237aeb8`, on six cores that it shared with other work. The machine's load was 50 to 257, and 148 at the median. All 46,680 frontiers of its 181 million events were right,
and no truck went back to an earlier position. It took 4.4 cores with its broker and driver, 1.9 of them the workers'.

| MB, from the 10th minute to the 60th | Memory | Disk |
| --- | --- | --- |
| capture | 3,800 to 4,020 | 6,300 to 8,500 |
| workers | 1,960 to 2,830 | 2,350 to 3,930 |
| stores | 790 to 920 | 2,150 to 2,620 |
| gateways | 440 to 530 | none |
| controllers | 313, rising to 362 | 1, rising to 9 |

The controllers' rise looks like their log, which had yet to reach its first checkpoint at 64 MB. That was not checked. **The limit of 2 s was missed:** freshness had a median of 0.47 s and a p99 of 26 s.
The worst of the first four minutes was 55 s. Both runs were filled again then, because the table had outgrown their plan. That of each later four was 3.5 to 15 s. The broker's own acknowledgements
took up to 6.5 s, so much of that is the machine's. No quiet machine has been tried.
