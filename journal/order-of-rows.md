# The order of rows

## The problem

Plans are over bags, and a subquery's `ORDER BY` was dropped unless it had a `LIMIT`. SQL allows that. But
`SELECT * FROM (... ORDER BY n DESC) s LIMIT 2` gave the smallest two, `json_agg` over a sorted subquery was sorted by value, and
`array_agg(p), array_agg(q)` each sorted itself. A million random cases had agreed with PostgreSQL, because the generator
only wrote queries whose answer SQL defines.

## Options

| | Cost | Verdict |
| --- | --- | --- |
| Number a sorted subquery's rows, and carry the number | One insert renumbers every later row | Not built |
| An order as a property of operators in the dataflow | Every operator and the exchange would have to keep it | Not built |
| The binder hands sort keys outward as unnamed columns | None unless something sorts by them | Chosen |

The dataflow already drops columns that nothing reads. Lumen's 600 views compile to 717 operators where they had 714, and
the three only pick columns.

## What took thought

- **Windows** break ties by their columns from left to right, but only ascending. Adding the inherited keys to the window's order
  would have changed who is a peer, and so every rank. They go in front as sort-key bytes instead.
- **A function's rows for one outer row** must come together. Ordering by the ordinality alone interleaves them, which no plan of
  PostgreSQL's does, so the outer row's key comes first. Equal rows without a key still interleave: telling them apart needs state.
- **Lists without any order** share one: all their arguments. An argument is masked by its `FILTER`, or `1/x FILTER (WHERE x <> 0)`
  would fail the list beside it.

## Wrong guesses

- We first counted a recursion's rounds in the binder, as a column. That can't work under `UNION`, where the column makes every
  row new. The fixpoint operators had kept each row's first round all along, so the plan now shows that.
- We took PostgreSQL to expand a set-returning function after `DISTINCT ON`. It does only if there is an `ORDER BY`.
- We expected that comparing the order of all regression queries would be too noisy. It added nine differences, all in
  joins, hashed groups and grouping sets.

## Views that are already stored

A stored plan has the old meaning, and so do stored rows when only a function has changed. Each view now records a dialect, with
the version of the zone rules, and a gateway replaces those whose plan or rows may differ. Switching at once would never show an old
row, but reads would wait for the fill. The old rows are what the last release showed a minute before, so we kept the views readable.
