# Sharing work between views

## The problem

Lumen's 600 views have 64 shapes over eight tables. Run apart, each looks at every change to its tables and keeps its own
copy of what it joins.

## What each kind is worth

`query/dataflow/benchmark Lumen 0.1 1 WITHOUT`: one range, 1,000 commits to a step, on a shared 8-core virtual machine. Each row
was run three times, side by side with the others, except the last, which was run once. Times there vary by a
tenth or more between runs; state and operators hardly do.

| | operators | fill, CPU-seconds | µs a commit | state, MB | renaming the hot carrier, ms |
| --- | --- | --- | --- | --- | --- |
| everything shared | 480 | 7.0 to 7.9 | 21 to 22 | 426 to 442 | 5.4 to 5.7 |
| without `FAMILIES`, one plan for views that differ in constants | 3,640 | 12.5 to 13.1 | 40 to 47 | 434 to 449 | 3.9 to 6.2 |
| without `SHARED_INDEXES` | 554 | 7.6 to 9.1 | 21 to 24 | 635 | 3.4 to 5.8 |
| without `EARLY_AGGREGATION` | 456 | 7.2 to 7.9 | 21 to 23 | 449 | 12 to 17 |
| without `GROUPS`: each view alone | 5,762 | 38 | 109 | 3,395 | 6.8 |

Families halve the CPU. Shared indexes save a third of the memory and little time. Early aggregation does nothing for an
ordinary commit: it is for the change on the small side of a hot key.

## How constants are shared

- **Match whole views to a template.** Simple, but `worst_carriers_r01` reads `late_by_carrier_r01`, and the two templates
  would each compute it. Not built.
- **Merge node by node, from the scans up.** Nodes with the same shape over the same families become one, with a tag column.
  Views on views, and views that share only their lower half, need no further rule. This is what we built.

The trap is a join whose sides vary differently. `late_board` has 24 regions on one side and three priority levels on the
other. Giving both sides the join's tag would store the orders 24 times. So a side stays untagged when all members read
the same one, and joins are split until that holds. A weak filter on a big table is also lifted above a join on its
primary key, so that all such joins read one index.

## Wrong guesses

- **Hints would matter.** With none, Lumen's commits cost the same within the noise, and state grew by 15%.
- **Aggregating in each range before an exchange is always good.** With thousands of groups and 1,000 commits a step, few
  changes share a group, so it does the work twice. It is now done for few groups only, which is also where hot keys are.
  Together with leaving partial aggregates below joins unmerged, that took four ranges from 29.5, 29.7 and 41.0 µs a commit
  to 25.1, 26.3 and 35.9 (scale 0.2, alternating), and a pass from seven stages to five.
- **Time goes to expressions and encoding.** It goes to cache misses. The largest single cost was descending the trees for
  `min`, `max` and top-k. Letting 32 changes descend together, touching hash slots ahead of use, and huge pages took the
  full-size fill from 60 to 48 CPU-seconds and a commit from 20.8 to 17.7 µs (one run each).

## What ranges cost

The same benchmark, three runs side by side, without the network:

| ranges | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| µs a commit | 21 to 22 | 26 to 30 | 29 to 35 | 38 to 51 |

Part of that was each range's rows going through the operators above an exchange as a small chunk of their own. Joining them
into one took four ranges from 31, 35, 35 and 39 µs to 31, 26, 27 and 37, side by side. Even so, a group should have no more
ranges than its fill time and load need.
