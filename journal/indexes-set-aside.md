# Indexes that wait in files until they are busy

## The problem

TPC-H's 22 views held 2,292 MB after [their fills](fills-of-tpch.md), where `24e90e26` had 1,540 and the aim was 750.

Both figures count the same thing, the heap without the files. But a structure moves to files at a size that was for each key range and is now for each slice. So with 16 slices an index keeps up to 64 MB,
where it kept 8 for each of a few ranges. We take that for the cause, from the code alone: the old figure is from 12 cores, and was not measured again on 32.

Nearly all of the state was indexes that are hardly searched after the fill. A hashed row takes 34 bytes more than its own. In a file it takes about 6 more, and under 2 on the heap.

## The options

| option | why, or why not |
| --- | --- |
| A lower limit | It would make the probes of Lumen's busy indexes dearer for good. Not built. |
| Move what proves idle | Views are often made before their load begins, so it needs a way back as well, and the rows move after the fill at twice the price. Not built. |
| Aggregate only the keys that a join above asks for | It would take 400 MB from q17, q20 and q21. But a new key then costs all its rows, which for a hot one is a stall. Not built. |
| **A fill leaves its indexes in files, and use brings them back** | Idle ones cost nothing, and busy ones end as before. |

An index comes back after one use for every 16 of its rows, which is about when the uses have lost what hashing costs. The count halves every 4,096 passes, so a trickle never brings it back.

The first plan for the way back was a moving boundary between the hashes on the heap and those in the file. A bag's latest changes can't be read in order while they still change, so that needed a third place for rows.
A copy that nobody sees until it is whole needs no such rule, and can be dropped for a checkpoint, a merge or lack of room.

## Each change

State in MB, one run each.

| change | before | after |
| --- | --- | --- |
| Setting aside, in queries whose plans stayed: q3, q4, q7, q10 | 70, 54, 78, 143 | 8, 3, 6, 32 |
| A bag's changes are written when a move ends: q12, q18 | 57, 162 | 5, 110 |
| A `min` or `max` lists only the values between its ends: q21's two aggregates | 361 | 285 |
| All 22 | 2,292 | 715, and 898 in files |

A weak filter on a big table used to be lifted above its join whether or not another join could share the index. q9 thus joined all 6 million rows to keep 5% of them. It now stays unless there is
such a join. That change was not measured by itself. Lumen's six plans are the same, line for line.

**What we had wrong:** that the indexes of 52 and 64 MB were hashed ones just under the limit. Some were just over it. They had moved into their bags' changes, which are a little smaller, and so stayed under the limit for good.

## The price for Lumen

`query/dataflow/benchmark Lumen 0.25 2` with `ROOM_MB=500`, three runs of each commit side by side on a busy machine.

| | `9da420a4` | `8f79b217` |
| --- | --- | --- |
| fill, CPU s | 15.9 to 17.1 | 15.9 to 16.7 |
| state after it, MB | 539 to 546 | 398 |
| a commit in the first 600 steps, µs | 25.7 to 33.2 | 29.1 to 36.1 |
| ... the longest of those steps, ms | 52 to 60 | 52 to 64 |
| a commit in the next 600, µs | 25.3 to 27.1 | 24.4 to 26.6 |
| state then, MB | 611 to 616 | 581 to 590 |

So under a load that uses every index, most of the saving goes again, and getting there costs about a tenth more for a few seconds.

## Figures

One run of the part `alone` of `bench/tpch.py 1` at `0604f8da`, on 32 idle cores with 45 GB planned. The cluster was restarted between its load and the fills. All answers were right.

| | `5fe793c7` | `0604f8da` | aim |
| --- | --- | --- | --- |
| state, MB | 2,292 | 715 | 750 |
| fills, CPU s | 150 | 157 | |
| ... times PostgreSQL | 7.2 | 7.6 | 3 |
| one order, µs | 11 | 12 | 10 |

The fills now sort what they have hashed, and an order's probes go to files, so both may be a little dearer. One run can't tell. q11 and q16 read no orders and still show 5 to 6 µs, which is the steps' own cost.

Tables of groups are nearly all that is left. q21 has 312 MB and q18 110.
