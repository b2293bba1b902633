# Holding views for readers and subscribers

## The problem

A gateway has to answer filtered reads, route 300,000 changed rows a second to 12,000 subscribers, and take them all back
within 5 s when the other gateway fails. A store has to check every change for a negative count, and make a delta of
millions of rows appear at once. Figures are from `ServingBenchmark`, on a shared 32-core machine.

## In the store: drafts instead of overlays

A big delta could be kept as an overlay and merged later, or applied in place with an undo log. Both put a second case
into every lookup, snapshot and checkpoint. The tables already copied pages on write for checkpoints, so a staged step
instead works on a fork of the view. Committing swaps a reference, and abandoning drops one.

A change costs a voter mostly cache misses: 45% of its Java time was spent waiting for the record that a slot points to.
Touching the slots and records of 32 rows before changing any took a row from 730 ns to 555 ns (medians of 15 rounds,
with a cold cache, on a busy machine; the ranges overlap).

## In the mirror: append now, add up later

An index from key to rows needs a hash table inside each key, because one key may hold half of a view. The mirror instead
appends each change to its key's bucket, and adds a bucket up when it has doubled. Lookups return immutable batches, so
a big answer is finished on another thread.

Indexing each step's rows as they arrived took 68% of the mirror's loop, and delivery waited behind it. Rows are now routed
to subscribers first, and indexed when 32 KB have gathered. That did not reduce the total, which stayed at about a third
of a core for each mirror; we had guessed a twentieth. What remains is again cache misses, three for each append.

## The reconnection that never finished

The first version passed every simulated test of `AFTER`. With 12,000 real subscribers resuming through one new mirror, it
had not finished after two minutes. Each waiting subscriber walked its view's history at every step, and each asked the
store for older steps on its own. That kept the loop busy, so the feed fell behind, and then the histories grew longer.

Now a view asks once, for the oldest frontier that anybody wants, and those who wait for the answer are set aside until it
comes. Snapshots also state their size, so that an index is built once instead of growing. All 12,000 now resume in 1.0 to
1.1 s (four runs), which includes loading 2.3 million rows. That is the mirror's part, without sockets or logins.

## Following the leader

A mirror could follow any voter, and ask the leader only to confirm reads. It would then have to compare positions on two
links, and a follower learns of each commit later. On the leader's own feed, a confirmation is just a mark in the stream:
whatever arrived before it is current. The price is that a leader feeds every gateway, which will matter with dozens.
