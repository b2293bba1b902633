# A finished cancel hit the next statement

**Seen:** 1,651 of 4,000 cancels of an idle session cancelled its next statement.

**Cause:** the cancel's connection was closed once the request had been queued for the session's loop, which might read the next statement first.

**Fix:** it is closed after that loop has dealt with it.

**Test:** `InterruptionsTest`. **Cost:** none.
