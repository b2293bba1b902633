# INSERT ... SELECT gathered 4,096 rows of any size

**Seen:** rows of 320 kB ended the gateway.

**Fix:** `EachRow` also ends a call at 1 MB, and claims it. The rows of `RETURNING`, which nothing counted, are claimed too.

That claim could then be refused because transactions' histories, which are optional, had taken all the room: `LimitsTest` got a `53200`
that fits this. What is kept only in case now stops at three quarters of the budget (`ClaimTest`).

**Test:** `SmallGatewayTest`. **Cost:** more calls for wide rows.
