# An advisory lock in a recursion ignores the limit (open)

**Found by** a model testing job queues' queries. `wrong/advisory-lock-in-a-recursion-ignores-the-limit` shows it: a session that claims one of 20 jobs holds the locks of all.

**Cause.** A recursion under a condition runs to its end, and `Hoisted` doesn't take its calls up to the limit.

**Tried.** `Hoisted` marked the recursion's columns that hold a call's result as waiting for it. The script still took all 20 locks, and a smaller query all 8. The reason was not found, and the change was undone.

**Left to try.** Find that reason, or refuse such a lock.
