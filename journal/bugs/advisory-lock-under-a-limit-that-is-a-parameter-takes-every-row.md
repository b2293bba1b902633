# Under a limit that is a parameter, every row's advisory lock was taken

**Found by** a model testing job queues' queries. `wrong/advisory-lock-under-a-limit-that-is-a-parameter-takes-every-row` shows it: a session that claimed two of 20 jobs held the locks of all.

**Cause.** A subquery's limit that is no constant is bound as a filter over numbered rows, which `ActingCalls` did not take for a limit.

**First fix.** That filter got the rewriting of other limits, and a limit that is a subquery was refused. It was a wrong guess that `LIMIT (SELECT $1)` could be worked out from the projections in between.

**Fix.** In [the new design](../advisory-locks-under-limits.md) the binder marks the filter, and a subquery's value is compared with the least number that a row can get.

**Test.** `ActivityTest.aQueryTakesEachLockThatItsRowsCallForAndNoOther`, where a case replaces the test of the refusal, and `LocksUnderLimitsTest`.

**Cost.** That of the design.
