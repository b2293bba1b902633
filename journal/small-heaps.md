# Heaps that stay near their contents

## The problem

With [tables in files](tables-in-files.md) and [workers' state kept by use](memory-by-use.md), Lumen had about 5 GB live and took 14.3. A follower with 60 MB live had a heap of 200.

## Options, tried side by side

Followers, replicas and stores have twins that do the same work, so one run at full size tried four sets of options. The machine was busy, so only memory and CPU time count. MiB proportional, and the
collector's milliseconds of CPU a second:

| young generation | other options | a replica of `shipments` | a voter of shard 2 | a replica of `orders` |
| --- | --- | --- | --- | --- |
| up to 64 MB | up to 20% free | | 361; 26 | |
| **up to 32 MB** | **up to 10% free**, regions of 2 MB | 213; 26 | 350; 49, and it led | |
| always 32 MB | no reserve | 272; 19 | 392; 27 | 278; 8 |
| always 32 MB | no reserve and no huge pages | | | 253; 5 |

A fixed young generation costs more than it seems to, since G1 then grows the heap after each marking. Without huge pages a node took about 20 MB less, but its other threads about 15% more CPU, so they stay.
Regions stay at 4 MB, because a big transaction's pieces would each take a whole one of 2.

## What was taken

| role | young generation, MB | free heap |
| --- | --- | --- |
| voter, replica, store | 32, from 64 | 5 to 10%, from 5 to 20 |
| worker | 192, from 512 | 12 to 15%, from 20 to 25 |
| gateway | 256 as before. With 160 it took 95 MB less and paused a third more. | |
| controller of one folder | 8, from 24 | |

Every heap starts at 16 MB, which is what a spare worker or an idle capture node keeps. The code cache is in one piece, since each of three ended in a huge page that was mostly empty; that was not measured apart.

An earlier form of these options took a quiet machine's run from 14,275 MiB to 12,362, one run each.

**We first blamed them for 1.7 more cores in voters and replicas in that run.** The collectors' threads show no such cost. The likely cause is that RocksDB compacted the tables within those 25 s, which it does
about once in two minutes.
