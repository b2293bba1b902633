# A huge row unseats its source's primary

**How it showed.** `MemoryTest.aRowOfNearlyTheLargestSizeIsUpdated` failed three times with "the primary was lost twice while it had this request", at loads of about 70 or more on 32 cores, the last time with the shrinking undone. The developer then updated a row of 14 MB
30 times, on a plan of 4,000 MB, with the collectors' logs on, at a load of about 90.

| | updates that failed | full collections of the three voters | the longest, ms | elections |
| --- | --- | --- | --- | --- |
| `890bf751` | 2 | 194 | 146 | 11 |
| `890bf751` | 6 | 271 | 524 | 23 |
| beside that run, with [shrinking heaps](bug-small-plan-is-exceeded.md) | 26 | 285 | 556 | 58 |

The run with shrinking heaps beside the first gave no result, and its error was not kept.

**Cause.** The copies of such a row are far bigger than a small heap's young generation, so each update takes two or three full collections on each voter. With the copying itself, that can outlast the 350 ms after which voters elect.

**Open** (`huge-row-unseats-its-primary`). The shrinking was undone. No other fix was tried. A client gets `57P03` or `40003`, and the script has not been seen to fail on a quiet machine.
