# Queries that cost far more than they change

Ordinary queries outside Lumen had costs that grew with the table. Cluster figures are from the scripts in `testing/bugs/timed`, each on 6 cores of an otherwise
quiet machine, one run. Those for `1f468dc9` are from a shared machine. Cores are those of both workers, of which about 0.25 go on the canaries and on standing by.
Figures in µs are from `bench/peers/run`: medians of three, steps of 1,000, eight slices on one core, with twenty such processes side by side.

| case | `1f468dc9` | `2d76a6f0` |
| --- | --- | --- |
| `rank()` over a million rows | 14 s, 3.2 cores | 0.08 s; 0.50 cores in the first 20 s, then 0.28 |
| Mean age of 500,000 rows | 8.4 s, 3.9 cores | 0.21 s; 0.67 cores, then 0.40 |
| `sum(amount * rate)`, all rates changing each second | 2.0 s, 3.5 cores | 0.06 s, 0.32 cores |
| A move among 20 and 2,000 polygons, with all of the worker's overhead | 107 and 2,135 µs | 57 and 59 µs |
| The latest row of each key | 7.0 µs, 131 bytes a row | 2.0 µs, 87 bytes |
| The first three of each key | 3.0 µs | 2.5 µs |
| A join and a sum, which was not changed | 1.5 µs | 1.4 µs |

## Ranks and running sums

A window knew what lay before a change only as the partition's total less everything after it, so it had to read to the end. To stop early it needs a prefix at any key.

| option | verdict |
| --- | --- |
| Counts in the tree of rows, as percentiles have | Serves ranks, but not sums, extremes or `dense_rank`. |
| A skip list whose levels follow from the keys' hashes, kept up at every change | An append to a running total, which costs one row today, would pay for four levels. |
| **Blocks that searches cut and sum up, and changes only forget** | Built (`Prefixes`). A change near the end still takes the old way, and a partition that is never searched has no blocks. |

The changed stretch is doubled until the summaries before and after the change are the same bytes. Equal results are not enough: two float sums can round alike, and two overflows raise alike. After 1,024 changes a partition
is summed up again, or the first update after a fill would read a million rows and get its view evicted.

## Ages

`sum(extract(epoch FROM now() - t))` is `n * now - sum(t)`, exactly. The plain `avg(now() - t)` is not: PostgreSQL splits each difference into days and a rest, sums those apart, and divides them apart. The days
depend on how many rows have a later time of day than the clock, which is a count under a threshold. So it is exact, at the price of three thresholds and one visit to every row at midnight UTC.
A timestamp's own epoch is rounded near the end of its range, so seconds are taken of the distance from the year 2000. One error is lost: with the clock before 1978, a row near the year 294,000 overflows in PostgreSQL and not here.

## Products

Numeric products are exact, and their scales add, so a sum factors. But `5 * Infinity + -3 * Infinity` is NaN, and a product is rounded beyond 16,383 places. A declared precision rules both out.
Refusing plain `numeric` would have left out many schemas, so rows with such values take a branch of their own, which keeps the old index if the rate's type is the unbounded one.
An integer product must still overflow when PostgreSQL's does, so the least and greatest own value are kept and multiplied too. Floats and quotients round each row, and are left alone.

## The first rows of each key

Three trees became one string in the partition's entry, and one tree for what doesn't fit. The aim was 0.9 µs, and it was missed. By a profile, 60% of the 2.0 µs is in taking a row in, of which
about 25 points wait for memory: a cell has 55 bytes, since it holds the sort keys of all tie-breaking columns as well as the row, and the average change meets a dozen cells and copies them twice. The other
40% is exchange and output, which alone are near the aim. Next would be cells without the tie-breaking keys, and edits in place.

For a join and a sum the profile has 35% in the two aggregates and 30% in the two indexes and their probes. Keeping the other side's row in the partial aggregate's entry would save most of the latter, for about 1.0 µs. Both were [done later](fused-joins-and-first-rows.md).

## Points in shapes

An R-tree would have been a new structure with its own files and checkpoints. A grid needs none: shapes expand to cells, points are paired with the sizes in use, and the rest is an equijoin that already spills and spreads over slices.
The first shape of a new size, and the loss of the last, visits every point. PostgreSQL finds some points with NaN inside polygons, so what can't be placed meets everything. The shape is now computed once for each row, which was why a followed polygon, parsed for each pair, cost 28 times as much.

The 57 µs above are mostly the worker's steps. `query/dataflow/benchmark Geofence 2000` times the dataflow alone: 5.2 µs a move among polygons, 4.0 among polygons in text, and 3.5 within a distance of depots, once each on a busy machine.

A wrong guess cost a hung test: `Exprs.readsOnly` is false for a constant, so no join with a constant distance was rewritten, and every answer was still right. Only the test that counts work showed it.

## Rows that time has passed

A threshold kept them for good, at 20 bytes an event. They can go only if the bound never comes back, and the clock can be set back. Keeping a margin only moves that question, so the operator remembers the
greatest row that it let go, and fails its run if the bound returns to it. That makes the guess of which bounds rise a matter of cost alone.

## Recursion

Each row was kept at the first round that derives it, so a subtree that moved one level down was taken back and derived again whole. But rounds need only be some order in which no row rests on itself. With a million rounds of slack after
each new row, a row that must come later takes its children's slack, and the move ends there. Ranks then depend on history, so this is used only where nothing can see them: no order or limit by rounds, no equal values that are written differently, and no limit of 100,000 rounds, which a step that only copies values doesn't need.

That left the forms that can't use slack. Every row passed through a sorted agenda, at three descents of a tree. Now the next four rounds have hash tables (`Agenda`).
CPU seconds for moving half of a million rows, three moves each, in one range with a worker's files:

| | sorted | hashed |
| --- | --- | --- |
| `UNION ALL`, no row changes | 2.9, 2.5, 2.7 | 1.2, 1.0, 0.9 |
| `UNION` with each row's depth, so half of the rows change | 5.1, 9.0, 7.9 | 5.0, 9.3, 7.0 |
| `UNION` with each row's topmost ancestor, likewise | 11.2, 10.9, 9.5 | 9.1, 8.5, 10.0 |

The last two are still cliffs. Their facts and derivations are in files, and each row searches both twice, which is over half of the profile. A fact's only derivation could lie in its entry, and the searches could be batched.

## Long lists

With the view set apart, and steps that waited for the stores, a `jsonb_agg` of 100,000 was still 4.3 s behind, with the workers on 2.9 cores. The stores were the wrong suspect: the array was written as text, parsed and written again, for both the old row and the new.
Elements that are already in `jsonb`'s form are now only joined. A run whose views are all that heavy also spaces its steps.
Joining the documents as bytes, and not as strings, came later, and was not timed by itself.

## On 6 cores, at `b44813cb3`

Four or five clusters ran side by side on a quiet machine of 32 cores, and shared its disk. Every answer was exact. Each cell is the worst freshness of one run.

| | its own view, s | its neighbours | another source's view | workers' cores, once warm |
| --- | --- | --- | --- | --- |
| `rank()` | 0.07 | 0.10 | 0.07 | 0.32 |
| Mean age | 0.23 | 0.24 | 0.14 | 0.37 |
| All rates each second | 0.09 | 0.09 | 0.06 | 0.32 |
| A moved subtree | 0.08 | 0.08 | 0.07 | 0.33 |
| `jsonb_agg` | 5.0, 1.7 | 0.85, 0.75 | 0.85, 0.72 | 0.64 |
| Two renames | 5.5, 6.0, 7.2 | 0.35, 0.29, 0.50 | 0.35, 0.24, 0.24 | |

The third of a core is not the views'. A recursion with nothing to do takes as much. In the profile of the mean age, the dataflow has 6% of the workers' samples, the compilers 32%, and the rest is the loops of six runs.

The list's neighbours wait as long as a view of another source, so they wait for the shard. Its collector made no pause over 0.2 s. We suspect its log, which syncs 10 MB for each step of the list, but did not trace that.

## Not done: a view over a view

It holds its input's history again whenever it is in another group, as it is when only one of the two reads `now()`. Merging the groups would share the state, but charge the reader half of it. The cure is to read the stored view as an input, which ties the
reader's steps to the moments that its input has published.

Three more were thought through and dropped:

| option | why not |
| --- | --- |
| Read the stored view | The input leaps over moments. A reader of two such inputs, or of one and a slow source, may never find a moment that all have. |
| One run with two leases, one of them without the time | It serves only readers that add `now()`, and ties the input to the clock's work and faults. |
| Keep less of the history | Any row may be taken back. |

Within one group, an input's operators are now charged to it alone.
