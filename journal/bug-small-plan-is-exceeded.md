# A small plan of memory was exceeded

Script: `small-plan-is-exceeded`, which is still open.

**How it showed.** No node had been tried under a cap equal to its plan. It still hasn't: the machine's control groups were not ours to change. The developer measured anonymous resident memory instead,
while 18 nodes loaded 3 million rows of 170 bytes, filled a join of them and took updates. Planned for 4,000 MB, they took 6,311. A cap would have killed some.

**Cause.** Every heap has 512 MB beyond its plan, as room for one big request. The serial collector, which runs heaps under 150 MB and all heaps on up to 4 cores, has no soft limit, and filled that room with garbage.

**Fix.** `HeapWatch` has such a heap collected when it passes its plan, or twice what was live if that is more.

MB, one run each, on 32 cores at a load of 45 to 120. The runs before the fix had not finished the fill when they ended, and those after it had.

| plan | the peak of all nodes, before | after | a source's voter or replica, planned for 128, before | after |
| --- | --- | --- | --- | --- |
| 4,000 | 6,311 | 4,874 | 697 to 735 | 342 to 429 |
| 8,000 | 6,740 | 6,029 | 707 to 727 | 353 to 435 |

**Test.** `HeapWatchTest` has the rule. Only the measurement shows what the collector does without it.

**Cost.** Full collections come sooner on those heaps. Their pauses were not timed. After the fix no loop was held up for 250 ms more than once in a run, and the two runs had one election beyond the first of each group.

**Open.** The plan of 4,000 MB is still exceeded by a fifth. Thirteen of its heaps are at the floor of 128 MB, which is not taken from the others, so the plan itself adds up to about 4,700.
And a node that spills takes 200 to 300 MB beside its planned heap, where 80 are planned. Stores on G1 took 417 to 515 MB for a heap of 218. What those megabytes are was not looked into, and the plan was not changed.
