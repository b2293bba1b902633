# INSERT ... SELECT gathered 4,096 rows of any size

**Seen:** rows of 320 kB ended the gateway.

**Fix:** `EachRow` also ends a call at 1 MB, and claims it. The rows of `RETURNING`, which nothing counted, are claimed too.

**Test:** `SmallGatewayTest`. **Cost:** more calls for wide rows.
