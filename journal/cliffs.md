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

For a join and a sum the profile has 35% in the two aggregates and 30% in the two indexes and their probes. Keeping the other side's row in the partial aggregate's entry would save most of the latter, for about 1.0 µs. It was not built.

## Points in shapes

An R-tree would have been a new structure with its own files and checkpoints. A grid needs none: shapes expand to cells, points are paired with the sizes in use, and the rest is an equijoin that already spills and spreads over slices.
The first shape of a new size, and the loss of the last, visits every point. PostgreSQL finds some points with NaN inside polygons, so what can't be placed meets everything. The shape is now computed once for each row, which was why a followed polygon, parsed for each pair, cost 28 times as much.

A wrong guess cost a hung test: `Exprs.readsOnly` is false for a constant, so no join with a constant distance was rewritten, and every answer was still right. Only the test that counts work showed it.

## Rows that time has passed

A threshold kept them for good, at 20 bytes an event. They can go only if the bound never comes back, and the clock can be set back. Keeping a margin only moves that question, so the operator remembers the
greatest row that it let go, and fails its run if the bound returns to it. That makes the guess of which bounds rise a matter of cost alone.

## Recursion

Each row was kept at the first round that derives it, so a subtree that moved one level down was taken back and derived again whole. But rounds need only be some order in which no row rests on itself. With a million rounds of slack after
each new row, a row that must come later takes its children's slack, and the move ends there. Ranks then depend on history, so this is used only where nothing can see them: no order or limit by rounds, no equal values that are written differently, and no limit of 100,000 rounds, which a step that only copies values doesn't need.

## Long lists

With the view set apart, and steps that waited for the stores, a `jsonb_agg` of 100,000 was still 4.3 s behind, with the workers on 2.9 cores. The stores were the wrong suspect: the array was written as text, parsed and written again, for both the old row and the new.
Elements that are already in `jsonb`'s form are now only joined. A run whose views are all that heavy also spaces its steps.

## Not done: a view over a view

It holds its input's history again whenever it is in another group, as it is when only one of the two reads `now()`. Merging the groups would share the state, but charge the reader half of it. The cure is to read the stored view as an input, which ties the
reader's steps to the moments that its input has published.
