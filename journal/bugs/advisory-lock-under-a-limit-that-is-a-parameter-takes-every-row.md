# Under a limit that is a parameter, every row's advisory lock was taken (one form is now refused)

**Found by** a model testing job queues' queries. `wrong/advisory-lock-under-a-limit-that-is-a-parameter-takes-every-row` shows it: a session that claimed two of 20 jobs held the locks of all.

**Cause.** A subquery's limit that is no constant is bound as a filter over numbered rows, which `ActingCalls` did not take for a limit.

**Fix.** That filter now gets the rewriting of other limits. A limit that is a subquery has no value yet where the rows are ranked, so a lock in a condition under it is refused.

**Wrong guess.** That `LIMIT (SELECT $1)` could be worked out from the projections in between. It is refused too, so the script stays open.

**Test.** Three more cases of `ActivityTest.aQueryTakesEachLockThatItsRowsCallForAndNoOther`, and `aLimitThatReadsRowsIsRefusedOverALock`.

**Cost.** That refusal.
