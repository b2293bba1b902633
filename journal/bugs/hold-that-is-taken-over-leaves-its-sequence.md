# A hold that was taken over left its sequence to the old owner

**Found by** a model reading [the takeover](../postgres-hold-ownership.md).

**How it showed.** After a superuser's `INSTALL HOLD`, the first owner still owned `armed`. By reading, that role could not be dropped, and could stop the writers of tables that it has no right to, by altering the sequence in an open transaction.

**Cause.** The takeover moved the schemas, the gate and the functions, and forgot the sequence.

**Fix.** Each `INSTALL HOLD` gives the sequence to the gate's owner, which also repairs an earlier takeover.

**Weighed and dropped.** To do that within the takeover's transaction. Every writer locks the sequence until it commits, so one long transaction would then prevent the whole takeover.

**Test.** `HoldTest.aHoldThatItsOwnerCouldNotExtendIsTakenOverAndThenMovesAsOne`.

**Cost.** Beside such a transaction the statement takes 10 s more, leaves the sequence, and says so in a notice.
