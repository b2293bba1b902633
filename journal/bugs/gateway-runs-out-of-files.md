# Connections used up a gateway's files

**Seen:** under a limit of 1,024 open files, clients hung in place of `53300`, and the gateway ended at its next spill.

**Cause:** the limit on connections went by the heap alone, and those past it were still accepted, to be told so.

**Fix:** half the files, and 8,192 at most, are kept from clients. A quarter as many again are for telling clients `53300`, and past
those a connection is closed at once.

**Test:** `ConnectionLimitTest`. **Cost:** fewer clients under a low limit.
