# Nexmark

Nexmark only ever inserts, and Flink is told so. Freshet must stay ready for any row to be taken back. At first it had 0.5 to 2.7
times Flink's events for each core, against a target of 3. All figures here come from an overloaded machine, and the same code
varied by a third between runs, so single steps are indications only.

| Query | At first | Change | After |
| --- | --- | --- | --- |
| q9 | 4,000 to 7,000 ns an event | The top-k sorted each bid with its auction's 500 bytes, twice over. Those columns are now looked up afterwards, and sort keys copy text in bulk. | 1,100 to 1,500 |
| q5 | 1,740 | The query multiplied each bid by five windows. It now counts slices first. That changed the query, not the engine. | 730 to 900 |
| q7 | 1,340 | A band join sorted every bid. It now hashes a key's rows until the key has an interval. | 800 |
| q4 | 570 to 700 | `max` sorted every value. Small groups that only grow now keep a list. | 490 to 610 |
| q20 | 740 to 870 | Long rows are hashed in four lanes, and not at all by an index until their key loses a row. Big parcels aren't copied together. | 540 |
| q3 | 28 to 47 | None in the engine. Its steps held 4,000 rows and its run lasted a second, so it measured barriers and the JIT compiler. | 16 to 18 |

We did not add an append-only mode, since no table here can promise that. What helped instead was putting off the work that only a
retraction needs, for a bounded number of rows, so that the first retraction can't stall a step.

Faults of the harness that we corrected: Freshet ran first and paid for touching the heap's pages; and Flink's hash of strings,
which both sinks used, was a sixth of Freshet's time on q20.

Summing a chunk's repeated rows before an exchange was meant to take a quarter off q5. We could not see it above the noise, and kept
it because it also thins a hot key's traffic. Not tried: leaving unsorted the rows of a top-1 that can't be first, which is two
fifths of q9's time.

## With state that can spill

At `627313d`, unpinned, on a machine at a load of 25 to 70. Freshet's events for each core, over those of Flink's cheaper run:

| q3 | q4 | q5 | q7 | q9 | q20 |
| --- | --- | --- | --- | --- | --- |
| 4.6, 3.7 | 4.5, 4.3 | 2.7, 3.0 | 4.0, 4.1 | 3.0, 3.2 | 3.3, 3.1 |

q5 still misses 3. Its profile is flat, with no method above 8%, and its timed part lasts about two seconds, in which the compiler is still at work.
