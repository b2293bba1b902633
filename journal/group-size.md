# A few big groups, or many small ones

Views in one group share scans, indexes and plans, but they also fail, stall and refill together. Small groups would
bound that damage and spread over more workers.

Commit 48efbed caps the views in a group (`groups.largest`). Lumen at scale 0.05, 30 s a run, alternately on one 8-core
machine with four workers and the C1 compiler only. The machine was saturated in both.

| | freshness p50 | freshness p99 | workers, cores | first fill |
| --- | --- | --- | --- | --- |
| one group for each set of sources (6) | 108, 109, 120 ms | 281, 329, 396 ms | 1.8 to 1.9 | 8.9 to 10.0 s |
| at most 60 views in a group | 300, 147, 275 ms | 16.8, 7.6, 22.8 s | 2.2 to 2.3 | 10.1 to 10.6 s |

With at most 20 views in a group, at scale 0.1, 593 of the 600 views fell seconds behind. Each group reads the same
changes again and pays for its own exchange at every step. These runs came before runs could leap over moments, which
would have shortened the tails but not the extra work. **Groups are as big as their sources allow.**

The damage is bounded in other ways. New views start in a side group, and a group that can't be computed is halved until
the view to blame stands alone.

## Wrong guesses

- Merging every side group after one quiet minute seemed harmless. On workers that were short of processors, the fills
  took freshness to 3 to 5 s, half a minute into a run with no fault. Regroupings now go one at a time, and the merge of
  unequal groups waits ten minutes.
- Views that were placed together started at the moment of the first one's creation, so that every read-only transaction
  would find a version. The first read of a later view could then lack commits made before its `CREATE`. Two client tests
  caught it, and only on a quiet machine, where statements follow each other within one round of placement. They now
  start at the last one's moment.
- One rank for each group seemed enough to settle which run takes the leases. Two runs that were preferred in turn could
  each keep one shard for ever. The rank is now the latest moment.
