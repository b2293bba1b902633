# What a big step costs in the dataflow

## The problem

A big step is bound by CPU. Lumen's four groups over `shipments` were run alone at half size, on 16 slices with files, with each operator timed. The profile was flat, with no method over 7%,
but four patterns stood out. The machine was overloaded, so figures differ by a fifth between runs. Each is from one run, and both versions gave the same checksums.

| CPU milliseconds in a `COPY` of 520,000 rows | before | `de8b65a3` | change |
| --- | --- | --- | --- |
| Three indexes with few keys, such as by carrier | 846 | 354 | A hot key's changes went into a B-tree one by one, though nothing searched them. They now stay in their chain until it is read or written out. |
| The second and third joins to `orders` by id | 810 | under 100 | Each searched the same files for the same keys, at 1 µs each. The first now keeps what it finds. |
| Two indexes that outgrew the heap in the step | 446 | 236 | Moving to files waits until 100 steps after a big one, while there is room. |
| Writing files, on other threads | 470 | 0 | Likewise. It is put off, not saved. |
| Packing rows, and stores that pass the collector's write barrier | | | `data = grow(data)` stored a reference for every row, and in an old object that is a fence. No gain could be told from the noise. |

| CPU-seconds in the step, and on other threads | before | `de8b65a3` |
| --- | --- | --- |
| `COPY` | 7.6 and 0.5 | 6.5 and 0 |
| `UPDATE` | 6.0 and 1.0 | 6.2 and 0 |
| `DELETE` | 10.8 and 2.0 | 9.1 and 0 |
| 15 s of lag in one step | 8.9 and 0.3 | 7.3 and 0 |
| the fill, with cold code | 36 and 4.7 | 44 and 7.0 |

Whether the fill really got dearer is not known: its compilers took 75 s in one run and 126 in the other.

**Key changes.** A semi, anti or left join must know whether a right row is its key's first or last, which in files is a search: 1.3 of one group's 6.3 CPU-seconds in a `DELETE`. It matters only if the left side has
that key, so the left's filters are now asked first. We expected that to save 1 CPU-second. The group's total in clusters was 5.9 to 6.8 before and 5.5 to 6.7 after, which shows nothing.

## Not done

- A chain can't move to the tree when it is searched, since another join's search of the tree may be open. So a search sorts a copy, and the next change moves it.
- A directory of hashes in each block of a file would save about 4%, for a quarter more disk.
- Putting off all writes to indexes only moves their cost to the next step, whose commits have waited as long.
