# Searching instead of scanning

Several forms were right, but a change to one row visited a whole group or table. We found them by reading each operator's
delta rule against the queries that dashboards use, and keep them as cases of `query/dataflow/benchmark Operator` and `ScaleTest`.
We did not time the old forms at 10 million rows: each step visited millions of rows by construction.

| Form | It visited | Now |
| --- | --- | --- |
| Percentiles | The group, to write it as a sorted array, which also failed past 16 MB | A B+ tree whose branches count their rows |
| A join on `BETWEEN` or `<` | The other side | A band join |
| `v > (SELECT avg(v) ... WHERE k = t.k)` | The group, since the join gave every row the new average | A threshold for each key |
| `rank() <= 3` | Every row after the change | Ranks over the rows that tie with a top-k |
| `now() - x > limit`, `extract(epoch FROM now() - x) / 3600 > 24` | Every row, at each tick | A threshold |
| `EXCEPT ALL` over few values | Every copy of the changed value | Equal rows are passed at once |

## Percentiles

A remembered position for each fraction would need no new tree, but every change would have to be compared with each
position. Counts in the branches cost one more word that was already unused, and serve any number of fractions from one tree.
Such a tree can't batch its changes, so it is a separate kind.

## Intervals

Points are easy to search by range. The hard direction is a changed point that looks for its intervals. Grouping intervals by
length works only for types that can be subtracted. An interval tree over the bits of sort keys works for text and numerics
too, fits in the existing B+ tree, and meets only matches. It costs a search for each level in use, some 25 for 10 million short
intervals, so a fill with two big sides is slow: our first attempt at that size was stopped after about three minutes. Remembering
the levels halved the searches, and a step there now takes 45 µs.

The band only narrows the pairs, and the original condition still runs above it. That keeps strictness, NULLs and errors in
one place. A bound that fails counts as open. Raising it at once, as for a join's key, would have failed
`a.k = b.k AND a.x > 12 / b.y` for a `b` that matches nothing.

We guessed that a band would never hurt when no key is unique. Nexmark's q7 joins on a price and a time range, nearly all prices
have no interval, and sorting its bids made it about 1,300 ns an event. So a key's points are hashed until it has an interval.

## Ages

Moving constants across `extract`, a division and a rounding by algebra would have to reproduce each one's rounding. Instead the
compiler checks that the expression can't fall as the age rises, and finds the first microsecond at which the verdict turns by
evaluating it some 60 times.

## Set-returning functions

They were a join with a fixed list of 1,000 positions, in one-off queries only. Now each is a function that gives an array,
under one stateless operator that expands arrays. A lateral call that reads no table is applied to each row directly, with no
join. A series of integers is expanded in blocks of 1,024, so it is never held whole.
