# Expressions that a gateway computed on a loop, unmetered

This is the gateway's side of `one-select-stops-a-gateway`. A function that counts its effort can be stopped only where somebody reads the count.

**Seen:** `LIMIT`, the arguments of session functions and of `freshet.changes`, a subscription's filter and `AFTER`, `EXPLAIN`, and the decoding
of parameters all ran on a client's loop with no meter. So did the filter over a view too big for the heap, as each batch was read. A
subscription's first update ran on another thread, but went on after its client had gone.

**Fix:** each is tried on the loop while it is light, and otherwise runs on another thread, where a cancel ends it. `Computation`
does that for streams. `SharedAnswer` ends a first update when its last subscriber leaves.

**Test:** `InterruptionsTest`. **Cost:** a meter for each Bind and each query.
