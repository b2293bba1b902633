# An advisory lock in a recursion ignores the limit

**Found by** a model testing job queues' queries. `wrong/advisory-lock-in-a-recursion-ignores-the-limit` shows it: a session that claims one of 20 jobs holds the locks of all.

**Cause.** A recursion under a condition runs to its end, and `Hoisted` doesn't take its calls up to the limit.

**Tried.** `Hoisted` marked the recursion's columns that hold a call's result as waiting for it. The script still took all 20 locks, and a smaller query all 8. The reason was not found, and the change was undone.

**Fix.** The reason is that a recursion raises any error in its rows at once. In [the new design](../advisory-locks-under-limits.md) it pauses at a row that waits, which carries the call out as a text.

**Test.** `LocksUnderLimitsTest`.

**Cost.** A correlated recursion that takes a lock is refused under a limit of its own.
