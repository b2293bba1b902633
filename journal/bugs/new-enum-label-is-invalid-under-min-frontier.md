# A label that had just been added was invalid

**Found by** a model testing PostgreSQL sources (`promise/new-enum-label-is-invalid-under-min-frontier`).

**How it showed.** A read that named a new label got `22P02`, even under a `freshet.min_frontier` that was past it.

**Cause.** A statement is bound before it waits. Only a missing table or column made it wait and be bound again.

**Fix.** So does a missing label. It takes a fresh moment, which brings the tables' labels. Under a frontier it also waits for the views that are being planned again for them.

**Test.** `PostgresWaitsTest.aReadWaitsForALabelThatHasJustBeenAdded`.

**Cost.** A label that really is wrong costs a moment before its error.
