# A step was copied for each filter

**Seen:** 300 subscribers with different range filters, and one commit of 5 MB, ended their gateway.

**Cause:** each filter collected its own copy of the step, and then of what passed.

**Fix:** filters with one key share its rows. Their results may take a 64th of the heap for a view's step. Past that a subscriber gets the
shared rows, and filters each batch as it writes it. A big update that waits for a busy reader now counts in the backlog.

**Test:** `SmallGatewayTest`. **Cost:** in such a step, subscribers with the same filter each compute it, and get the frontier even if no row passes.
