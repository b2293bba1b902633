# Plans that don't depend on how a query is written

Seven everyday forms were right but slow. Each got a rewrite to operators that already existed.

## The order of joins

**First attempt: keys and filters alone.** A table that others refer to by its key was taken to be a tenth of their size. That needs no statistic, so the order
would be the same in every build. It was wrong for Lumen, whose `incidents` refer to `shipments` and are far fewer. Three views began with
carriers and shipments, and renaming the biggest carrier went from 10 ms to 495 ms (`LumenBenchmark 0.3 1`, one run each).

**Sizes stored with the view** would also be the same in every build. But views are often made on empty tables, and two views that differ only in a constant
could get different orders, and lose their sharing. Not built.

**Second attempt: the run's own hints, while lowering.** A run already has the row counts that it was placed with, and all its views see the same. The risk is that two builds of one
view must give equal deltas, errors included. Order decides an error in two ways: a join key that fails is raised for whichever rows have got that far,
and a band or threshold may spare a pair its error. So each view is first lowered as written, and is reordered only if that shows neither. A condition on one table
may fail freely, since it is raised above all the joins in any order.

Counting only the joins' rows moved one Lumen view off a shared index, for 5% more state. The cost now includes the tables' own rows, and an order has to
seem a quarter cheaper in all.

TPC-H showed the price of that test. One threshold anywhere in a view kept all its joins as written, so q2 and q11 each stored 800,000 rows twice more than they needed.

**Chosen: reorder the lowered graph.** Every view is lowered as written, and bands and thresholds are chosen. Then each run of inner equijoins, with the filters between them that can't raise, is taken apart and put
together again. Whatever decides an error is outside such a run, so nothing has to be tested, and a view is lowered once. The same pass builds bushy trees, moves q18's `IN` below the joins that made 6 million rows
for it, and serves one-off queries. State at scale 1, one run each: q2 from 214 to 140 MB, q11 from 85 to 51. Lumen's six plans keep every join where it was.

We first took a filtered relation to have at least one row. `ScaleTest` caught that: with a hint of one row, a filter then counted for nothing.

**Where the plan is stored.** The sizes are kept with a group's first run, and its later runs take them, so holder and standby have one plan. They are not kept with the view, for the reasons above. Nothing rests on
the two plans' being the same: `ViewFilesTest` gives each build other hints, and demands equal rows and errors.

Left: filters are guessed at a tenth or a half, equalities are not carried from one join to the next, and a run whose tables were empty keeps the written order until it is built again.

## A `WHERE` outside a `LATERAL`

The item is bound, and its domain taken, before the `WHERE` is. Finding the domain again in the lowered graph would need a proof that each key's rows depend on that key alone. In the binder it is known by identity: it is the
aggregate over the very tree that it is joined to. Conditions that can't fail are copied there, except below the padded side of an outer join.

## As of

`LATERAL (... WHERE since <= at ORDER BY since DESC LIMIT 1)` paired each row with every earlier one. Now `lag` gives each inner row the span in which it is
the answer, and a band join finds it. A new operator with one search for each row would be a little faster, but would need its own state, spilling and checkpoints.

A million rows against 1,000 spans fill in 1.5 to 2.5 CPU s in the dataflow alone, `tstzrange(a, b) @> t` in 1.9 to 3.6, and two inequalities in 1.3 to 2.0 (four runs
each, on a busy machine).

The last span has no end, so bands learnt `bound IS NULL OR point < bound`. The first version was wrong, and the random comparison with PostgreSQL caught it in its
eighth step: that condition is true of a NULL point, which a band drops. It now counts only beside a bound that rejects NULL.

On a cluster the as-of still took 6.7 to 7.5 CPU s once warm, the range 4.8 to 5.3 and the inequalities 3.1 to 3.6 (`bench/plans.py`, at a load of over 100). Two things were at fault.

- **Each point searched every level of the interval tree.** While the intervals rest, their bounds cut the values into segments, and a segment's first search is remembered. By itself that gave 3.2 to 3.6 for the range and 2.0 to 2.7 for
  the inequalities, and nothing for the as-of.
- **The as-of's spans come out of a window, after all the points.** A key without intervals only hashes its points, so a million were hashed under the one empty key, spilled, and taken out one search at a time: 60% of the profile.
  A join without a key now sorts from the start.

Three fills in a row on a new cluster, at `5fe793c7` on 32 idle cores, CPU seconds of workers and replicas:

| | first | second | third |
| --- | --- | --- | --- |
| as of | 17.5 | 6.5 | 2.1 |
| range | 7.6 | 3.1 | 2.8 |
| inequalities | 1.9 | 1.7 | 2.0 |

What the first two lose is [cold code](fills-of-tpch.md#cold-code). A star of seven tables, written in three orders, took 1.40, 1.24 and 1.44 in its third fills.

## The latest row of each key

| form | it visited | now |
| --- | --- | --- |
| `NOT EXISTS` a later one | every row of the key, joined with the new greatest | a threshold, which visits the rows that the greatest passes |
| `DISTINCT` with `first_value` | every row of the partition | a top 1 |
| `(array_agg(...))[1]` | every row, to write the array, which failed past 16 MB | a list that stops at its first item |

`first_value` without `DISTINCT` changes every row of its partition, so it has nothing to gain.

`EXISTS` of a different value, as in TPC-H's q21, kept two top-1s of the whole table and joined their pairs. It now compares with each key's `min` and `max`.

On a cluster with one worker, 500 appends in their own commits cost 0.35 to 0.45 CPU s in each of the three forms, and 0.22 and 0.48 with `DISTINCT ON`: all of it is
the steps' own cost. In one commit they take at most 10 CPU ms in each form, which is the clock's grain.

## A top 10 with a parent's column

Moving the limit below the join would be wrong, since nothing says that every row has its parent. So the join stays as a test of existence, which a change
to the parent's other columns doesn't pass, and the shown rows look those up again. Ties break by columns from the left, so a column
that may break one stays where it is.

Over a million accounts and ten branches, with one client that updated both 272 times a second, such a view was at most 49 ms behind (one run of 6 s).
