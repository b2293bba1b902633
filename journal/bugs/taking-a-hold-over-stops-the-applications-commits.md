# Taking a hold over stopped the application's commits

**Found by** a model testing [the takeover](../postgres-hold-ownership.md#a-hold-with-two-owners). `promise/taking-a-hold-over-stops-the-applications-commits` shows it. No release had it.

**Cause.** `Hold.install` set its `lock_timeout` only after the takeover. That drops the gate, so it waited for any transaction that had passed it, and each commit queued behind.

**Fix.** The timeout is set first.

**Test.** `HoldTest.aTakeoverGivesWayToATransactionThatHasPassedTheGate`.

**Cost.** Beside such a transaction the statement fails after about 10 s, and changes nothing.
