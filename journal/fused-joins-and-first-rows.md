# A join and a sum, and the first rows of each key

The aims were 0.7 µs a change for a join and a sum, and 0.9 µs for the latest row of each key. Both were missed.

Figures are CPU time from `bench/peers`, in steps of 1,000 on eight slices. The two builds took turns, three times each, on a machine with a load of 60 to 100.
Such a machine adds about half: a quiet one gave 1.3 and 7.0 for the release.

| µs a change; heap bytes a row | `1f468dc9` | now |
| --- | --- | --- |
| A join and a sum | 2.01, 2.00, 2.13; 42 | 1.14, 1.03, 1.21; 27 |
| The latest row | 9.4, 9.2, 9.9; 124 | 1.33, 1.35, 1.39; 58 |

Beside three clusters on an otherwise quiet machine, `b44813cb3` took 1.08, 1.17 and 1.49 µs, and 1.24, 1.26 and 1.40.

## One entry for a key

A change met five tables: the partial aggregate, an index of its results, the index of orders, the final aggregate, and the tally of the output.
The two indexes and their probes were 36% of the profile.

| option | verdict |
| --- | --- |
| The join probes the aggregate's own table | A change of the other side arrives before the flush, and needs the group's old result. That is in a list of notes, which may have spilled. |
| Flush the aggregate early when such a change comes | Wrong. In mid-step a group can have no rows and a sum that is not zero. |
| Join raw rows at once, and give a group's totals only for the other side's changes | The totals must then pass for that many rows in the aggregate above. It works for one sum of integers, and not for scales or extremes. |
| **Hold both sides in one entry until the flush** | Built, as `GroupJoinOperator`. Old and new are then each one row. |

The other side has one row for a key between steps, but within one its changes come in any order. A list would need a blob, and a second cache miss. So the entry keeps the *sum* of the rows' bytes
times their counts, which is the row once all changes have come. Sixteen bytes lie in the entry.

By itself it took the profile from 4,738 samples to 2,983, and the state from 86 MB to 54. Nothing that another join shares is fused, so a group can't come to hold a table twice.
Lumen's dataflows at a tenth of its size, once each, took 26.9 µs a commit and 489 MB with it, and 27.3 µs and 507 MB without.
What is left has no peak: a fifth waits for memory, a quarter encodes and decodes rows for two exchanges, and an eighth takes the input in.

## Cells without sort keys

A cell had 55 bytes: a count, the sort keys of all tie-breaking columns, the row with its partition's key, and a length. It now has the row alone, about 13 bytes, and is edited in place.
A row that is taken back is found by its bytes, with no order. A new one is tried against the first cell, and otherwise by halving, so a collation is asked only a few times.
A table that only grows keeps just the shown rows, where it kept up to 2 kB.

That gave 45 bytes a row in place of 87, and 1.26 to 1.42 µs on the busy machine. Since then, a table that is not known to be busy [goes to a file](memory-by-use.md) when its fill ends.
Fetching entries back is now 30% of this case's profile.

## Output that needs no adding up

Every output row went through a hash table, and the publisher then added the slices' batches up again. An aggregate gives one pair for a key in a step, so while the key is kept no row can repeat. Such rows now go straight into their batch.
Output is 7% of both profiles. This was not timed by itself.

A chunk could end between the two rows of a pair, after a lone deletion. A pair that a projection made equal would then have reached subscribers as a row that goes and comes. The operators now keep pairs together, and every test of the dataflow
checks that no batch repeats a row.
