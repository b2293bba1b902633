# A cursor went on past rows that its client never got

**Seen:** a `FETCH` timed out while its rows were being sent, and the cursor then closed a frontier after 50,000 of 200,000 rows. After an
expression's error a cursor also skipped the rest of that batch.

**Cause:** the cursor was closed only if taking the rows failed, and not if sending them did. A stage dropped a batch before computing it.

**Fix:** any step that takes rows from a cursor or a portal and then fails closes it. A stage keeps its batch until it has a result.

**Test:** `InterruptionsTest`. **Cost:** none.
