# A gateway did not count a statement's literals

Scripts: `dump-in-one-transaction-kills-the-gateway`, `pipeline-of-long-literals-kills-the-gateway`.

**Seen:** a dump in one transaction ran a gateway out of memory. Twenty inserts of 15 MB in one pipeline made a message too big for a link, which ended it.

**Cause:** the queue of writes counted only parameters, and the transaction's history 16 bytes for a literal.

**Fix:** both go by `Operation.byteSize`, which has the literals.

**Test:** `SmallGatewayTest`. **Cost:** such a transaction outgrows its 32 MB of history sooner.
