# A huge row unseats its source's primary

**How it showed.** `MemoryTest.aRowOfNearlyTheLargestSizeIsUpdated` failed three times with "the primary was lost twice while it had this request", at loads of about 70 or more on 32 cores, the last time with the shrinking undone. The developer then updated a row of 14 MB
30 times, on a plan of 4,000 MB, with the collectors' logs on, at a load of about 90.

| | updates that failed | full collections of the three voters | the longest, ms | elections |
| --- | --- | --- | --- | --- |
| `890bf751` | 2 | 194 | 146 | 11 |
| `890bf751` | 6 | 271 | 524 | 23 |
| beside that run, with [shrinking heaps](small-plan-is-exceeded.md) | 26 | 285 | 556 | 58 |

The run with shrinking heaps beside the first gave no result, and its error was not kept.

**Cause.** The copies of such a row are far bigger than a small heap's young generation, so each update takes two or three full collections on each voter. With the copying itself, that can outlast the 350 ms after which voters elect.

Undoing the shrinking did not help enough: the test then failed in CI too.

**Fix.** Two changes.
- The leader announces a command of 4 MiB or more before it logs it, and for 5 s all members excuse more silence from each other (`Burden`). A closed link still means death at once.
- A request is no longer [blamed for leaders that live](request-is-blamed-for-leaders-that-live.md).

One run each, of 15 updates. The machine's load was between 100 and 140.

| | before | after |
| --- | --- | --- |
| as it was | 2 failed, 14 elections | none failed, no election |
| on 8 cores, with 8 busy loops | the insert failed | none failed, 1 election |

Those runs excused up to 2 s. A tester then paused a primary just after a row of 16 MB, and all 8 small writers of other tables got `57P03` in 3 of 4 tries: the wait had outlasted their leases.
So at most 1 s is excused now, and the two tests' times were lowered to match. The tester's script, `pause-after-a-huge-row-fails-other-writes`, is now ok.

**Tests.** `FailoverTest.membersThatAHugeCommandKeepsBusyCauseNoElection`, and `aHugeCommandExcusesNoDeathAndOnlySomeSilenceForAWhile` for its bounds. `MemoryTest` is unchanged.

**Cost.** In those 5 s, a leader that is paused or cut off is replaced up to 1 s later, which is past P41's second: the tester saw writers wait 1.4 to 2.5 s on a busy machine. A huge row of a view does the same to its store, whose other views fell 1.4 and 2.2 s behind. The voters have one more message.

**Still open, narrowed** (`huge-row-unseats-its-primary`). A primary can't announce a row before it has computed or read it, and that alone can cost one election, as in the table. The statement then runs on the next.
[A signal from another thread](busy-leader-is-taken-for-dead.md) now covers the computing. It can't cover a collector's pause, which stops that thread too and looks from outside like any pause, so the announcement and its cost stay.
