# What is left of Lumen's cost

## The problem

After [ticks](ticks.md), Lumen took 11 cores and 25 to 26 GiB, where the targets are 9 and 20, and stopped near 100,000 commits a second. Each figure here is one run at full size on 32 virtual EPYC cores,
unless it says otherwise. Hosts differ by a tenth, which the driver's own cores show.

| cores, and of those the kernel's | `d112b881`, at 20,000 a second | at 40,000 | at 102,000 | `9151156e` and steadier loops, at 40,000 |
| --- | --- | --- | --- | --- |
| the driver, which is not counted | 2.3 | 3.7 | 5.7 | 3.5 |
| gateways: commits | 0.80, 0.43 | 1.67, 0.90 | 3.67, 1.86 | 1.41, 0.81 |
| gateways: delivery | 1.20, 0.83 | 1.68, 1.12 | 1.61, 1.08 | 1.52, 1.09 |
| gateways: mirrors | 0.56 | 0.82 | 0.89 | 0.76 |
| gateways: reads | 0.33 | 0.37 | 0.31 | 0.34 |
| workers' steps | 1.51 | 2.74 | 5.44 | 2.53 |
| sources' loops and disks | 1.05 | 1.49 | 2.25 | 1.42 |
| stores' loops and disks | 0.92 | 1.08 | 1.50 | 1.00 |
| all nodes | 9.1 | 12.1 | 20.8 | 11.0 |

The columns at 40,000 are of 8 s, after 70 s of load. The last lacks the rest between checkpoints, which came a little later.

## What was built

| change | commit | what it did by itself |
| --- | --- | --- |
| Less inlining outside workers | `3f4d83ce` | Twins in one run: a gateway's compilers took 14 CPU-seconds in place of 27, three replicas' 15 for 23, and a shard's 17 for 24. The gateway's loops took 2.34 cores against 2.29. Gateways and replicas, which also scan, got limits between the two, and their scans were not timed. |
| A store changes a count with one lookup, and compacts a page in its own array | `b7f917b0` | Compacting had been a fifth of what a store allocated. With the next row, the stores' collectors went from 0.21 cores to under 0.11. |
| History moves to files after 3 s | `8db82ad7` | The stores peaked at 2.4 GB in place of 3.5 after 80 s of load. They had gone on growing until each held 512 MB of it. |
| A request loop is added at 85% for two periods, and given up by a mean over 5 s | `be1055ad` | Commit loops woke 1,700 times a second, from 2,700 to 3,300. Readers that wait for each answer count double, and so get loops sooner than before. |
| A replica gathers 50 ms of log for each write; checkpoints rest when the log grows very fast | `2c9b9cc1` | The first did not show: those threads mostly write checkpoints. At 116,000 a second, sources' and replicas' disk threads took 1.2 cores before the second, and 0.54 at 86,000 with it. |
| A busy run steps every 80 ms on a crowded machine | `e3746e30` | Overloaded, delivery took 1.23 cores in place of 1.61. With the rows above, the rate went from 102,000 to 116,000. The second run was longer, and so had less to compile. |
| A search among hashes guesses; integers and text are encoded in place | `9151156e` | Halving had been a quarter of the mirror's time for a read by key. Not measured apart. |
| Commits' tick is 2 ms, and a gateway's heap starts bigger | `00b595f8` | Not shown: its one run was on a busy host, in whose four calm seconds commits' p99 was 20 to 25 ms. Before, it was 23 to 29. A gateway paused 13 or 14 times in 8 s, from 16 to 21, and takes 130 MB more. |

## History in files

| option | why, or why not |
| --- | --- |
| Compress it on the heap | It would still be most of the heap. Not built. |
| Mapped files, which the collector frees | No reader could outlive its file. But each checkpoint reads the newest quarter, so in time every page would be resident. |
| **Files that are read by position, and closed 20 s after their last step has gone** | A checkpoint holds its files open. A mirror that stands still for longer in the middle of a replay loses its link, and gets a snapshot. |

The first version kept a file for its fifteen minutes although its views had been dropped, which `MemoryTest` caught. What is left of such a file now goes back to the heap.

## What did not help

- **Keeping a few readers in step** (`be1055ad`, taken out by `3ae82b57`). From four clients a read by key takes a gateway 0.17 to 0.21 ms, and from 256 it takes 0.05. Over half of the first is waking and sending, which one confirmation could share among all four. So
  a loop stayed away from its sockets while reads were under way, and for 120 µs after their answers. The first version never joined two readers that took turns. With that mended, four clients cost 0.22 and 0.23 ms against 0.20 and 0.21, and sixteen got 11,000 answers a second in place of 13,100. We did not find out whether they were in step.
- **Tighter heaps.** With half the free ratio, a fifth of the reserve and eager mixed collections, one voter of `shipments` had 1,050 MB resident against its peers' 1,116 and 1,179. Those of `orders`, the replicas and the worker had no less.

## Where it stands

*Waited* is how long the virtual machine's cores waited for the host's during the run. Most runs of `f2cd4cad` met a busy host, so they show neither a gain nor the lack of a loss.

| load | build | waited, s | cores | GiB | result |
| --- | --- | --- | --- | --- | --- |
| Lumen, 60 s | as in the last column above | 2 | 11.3 | 23.9 | p99 of freshness 71 ms, of commits 26, of reads 18; worst freshness 137 |
| Lumen, 18 s | `f2cd4cad` | 702 | 12.9 | 24.1 | 344, 830 and 148 ms |
| with TLS for clients and links, 12 s | `f2cd4cad` | 117 with the next | 13.9 | 25.3 | 97, 44 and 24 ms |
| Chorus, 12 s | `f2cd4cad` | | 8.0 | 15.3 | 69, 16 and 12 ms |
| half the rate, 11 s | `d112b881` | 11 | 9.1 | 23.4 | 65, 18 and 14 ms |
| offered 120,000 a second, 35 s | as in the last column above | 8 | 20.8 | 27.1 | took 116,000, with freshness p99 835 ms and commits 10 s late |
| the same, 20 s | `f2cd4cad` | 169 | 17.7 | 25.5 | took 86,000 |
| `kill-all` | `d112b881` | 2 | | | 22.6 s |
| the same | `f2cd4cad` | 241 | | | 28.4 s |

In the second `kill-all` the gateways' own threads took 8 cores from the ninth second on, where they had taken 5. That may be the host, or it may be the inlining.

One client alone, 3 s each on one host: a commit took 2.9 ms at `f2cd4cad` and 2.7 at `24e90e26`, and a read 1.1 and 2.3. Runs of one build differ by more than that: commits took 2.0 to 2.9 ms at `d112b881`.
From 256 clients, `bench/serving.py` read 71,000 and 78,000 of 5 million rows a second by key, at 0.059 CPU ms each. PostgreSQL beside it read 142,000, at 0.092.

`bulk-update` at a fifth of the size, with 10 GB planned, caused no full collection in any heap that `MarkingPace` watches.

## Why the targets are missed

- **9 cores.** Of 11, the kernel takes about 3, most of it in one write for each answer and each subscriber's update. No method of ours has a fiftieth of the whole. What is left to trade is freshness, or the slices that big steps need.
- **20 GiB.** The two workers at work have 2.9 GB each after a collection, and the five copies of the tables 5.9 GB. Stores and gateways have 1.5, and 34 JVMs take 5 beside their heaps. That is 18 before any room for garbage.
- **10 s after `kill-all`.** It took 22.6 s at `d112b881`. Sources had leaders after 6 s, and stores after 7. Commits began again at 9, and the last group published at 18. From the sixth second on the machine was full. In a profile of both starts at a quarter
  of the size, compiling was 37% of all CPU time, and loading classes and linking lambdas only 7%. So the JDK's cache of linked classes was not tried.

## Later changes

| change | commit | what it did by itself |
| --- | --- | --- |
| A loop reads its excuses in `/proc` only when it seems slow, or twice a second. A log adds up its segments' sizes only when one comes or goes. | `498b2bef` | They had taken about 0.1 and 0.03 cores, in a profile at a quarter of the size. Not measured afterwards. `slow-cpu` at a twentieth of the size still moved every leader, with a worst freshness of 1.6 s. |
| A read's rows are looked up on the reader's loop | `d908d1d9` | A read by key takes the view's one mirror loop 3.6 µs with 5 million rows. It had taken about 11 with 300,000. Both on a busy machine. |
| Frequent readers may have 12 loops in place of 6 | `72595c39` | Reading an empty view 116,000 times a second kept each of twelve 39% busy. Six were not timed beside them. |

That profile also answers whether rounds could be cheaper. Of the voters' loops and disk threads, a sync and its write are a sixth, sending a tenth, and Raft's own code under a tenth. No part would save 0.2 cores, so none was built.

Sources and replicas peak at about twice what is live: a voter of `shipments` at 1,628 MB, with 743 live. Our reading is that a paced checkpoint outlasts the copying of nearly every page. A checkpoint that kept
old rows in place of old pages might save 3 GiB. It was not built.

## The runs for 0.4.0

[Their figures](cost-of-correctness.md#050-beside-041) are of a calm host: the cores waited under 2 s in each run of `270fa685`. In the measured minutes of `24e90e26` they waited 2, 5 and 2 s, and in those of `42568d73` 2, 12 and 26.
The last of those failed, and its logs were not kept. Before them, `7765508f` took 10.85, 11.18 and 10.92 cores, and 24.0 to 25.2 GiB.

| medians: cores, peak MB | `270fa685` | `24e90e26` | `42568d73`, the mean of two |
| --- | --- | --- | --- |
| gateways | 3.97, 1,866 | 6.23, 5,382 | 5.9, 5,100 |
| workers | 2.69, 8,597 | 3.68, 10,930 | 5.0, 20,700 |
| sources | 1.59, 6,959 | 3.19, 11,601 | 3.4, 15,500 |
| stores | 1.33, 2,467 | 2.13, 5,139 | 2.1, 9,100 |
| replicas | 0.46, 4,682 | 0.77, 5,219 | 0.7, 9,500 |
| the controller | 0.24, 472 | 0.26, 454 | 0.3, 435 |
| the driver, which is not counted | 3.37, 2,642 | 3.78, 2,742 | 3.7, 8,800 |
