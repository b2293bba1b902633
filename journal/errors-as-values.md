# Errors that optimisation can't change

## The problem

A view that divides by zero must fail, recover when the row is mended, and harm no neighbour. But the compiler moves
filters, merges views and aggregates early, and each of those changes which rows an expression sees. Two builds of one
view may also be compiled with different neighbours and hints, and one takes over from the other by sending deltas. If
they count an error differently, the view's error count never returns to zero.

## Options

These were weighed on paper. Only the last was built.

- **Raise wherever an expression fails.** A projection that several views share then fails all of them for a column that
  one reads. A filter pushed below a join fails on rows that the join would have dropped.
- **Never move what can fail.** Nearly every function can. Lumen's `eta > promised_at + INTERVAL ...` would stay above two
  joins, which would then store every open shipment rather than the tenth that are late.
- **Let a poisoned row flow to the output.** This is independent of order, but outer joins, anti joins and top-k each need
  a rule for a row that may or may not exist.
- **Errors are values, and are raised in few places.** Only a filter and a view's output raise. Keys get a filter of their
  own. A filter that may fail sends a lenient copy below the join and stays where it was written.

## The choice

The last. The places that raise are fixed by `lower`, which sees one view and no hints, and `optimize` keeps the rows
that reach each of them the same. `ViewFilesTest` compares error counts between builds after every step.

The price is that a fallible filter above a join is evaluated twice, and keeps an aggregate from moving below that join.
