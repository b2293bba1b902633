# Windows, recursion and moving bounds

Each of these has an easy form that recomputes too much. Times are for a step with one updated row, from
`query/dataflow/benchmark Operator`; `docs/internals/dataflow.md` has the table.

## Window functions

Storing each row's results would need a separate update rule for ranks, `lag`, and each kind of frame. We store only the
rows, compute the functions over a segment around the change as it was and as it is, and emit the difference. Results
near the segment's cut ends are wrong, but equally wrong both times, so they cancel. One test decides whether the segment
is wide enough, for `ROWS`, `RANGE` and `GROUPS` alike: no row may look at both the change and a cut.

A running sum needs what came before the segment. Its aggregate rests holding the whole partition, and retracting the
segment gives the prefix. So a change at the end of a partition doesn't visit the rest.

What it doesn't do: `first_value` over the default frame visits every row after a change, though few results change.

## Recursion

Feeding deltas back until nothing changes is wrong twice. With `UNION`, the rows of a cycle keep each other alive after
their last real support is deleted. With `UNION ALL`, the retraction of a stale row can circle for ever in a cycle that
the new data can't even reach. Deleting everything that might depend on a row and deriving it again would be right, but
costs the size of the closure.

So each row carries the round that derived it, and changes are settled in order of rounds, as in differential dataflow.
A loop runs in one key range, since each round would otherwise cost a pass.

## `now()` and scalar subqueries

As a join with a one-row table, `due < now()` re-emits every row at each tick. The threshold operator keeps rows in order
of `due`, and adds the comparison's result as a column. Making it a column rather than a filter means that it also
serves `CASE`, `OR` and `FILTER`.

We first applied it to scalar subqueries only when the subquery was an aggregate without keys. A test that counts work
showed `v > (SELECT max(v) ...)` still visiting 100,000 rows: the binder writes it as a left join with a group on a
constant. It now applies to anything that provably has at most one row.
