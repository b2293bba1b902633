# Pipelined HTTP requests ran a gateway out of memory

**Seen:** 60 connections with no password, each with 120 requests of 5,000 short headers, ended a gateway.

**Cause:** waiting requests were counted and not weighed, and a header of 5 bytes takes about 150 in memory.

**Fix:** a request may have 100 headers. A socket isn't read while a request waits behind another, and what was read already is claimed,
256 KiB at most. Claims that small used to be free, though a connection is planned at 32 KiB. From 8 KiB up they now count, and may
use a reserve of an eighth of the heap that big ones can't.

**Tests:** `SmallGatewayTest`, `ClaimTest`. **Cost:** the limit on headers.
