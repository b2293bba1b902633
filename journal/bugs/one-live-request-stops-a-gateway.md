# One request for many big answers ended a gateway

**How it showed.** A model testing live queries asked for one answer of 23 MB under 32 names. The gateway died of memory.

**Cause.** Equal queries share one claimed series, but the event was built as one array, before anything was claimed.

**Fix.** A turn of over 256 KB is cut into stretches of 128 KB of rows. Each is encoded when the socket has room for it. Comparing the answers spends effort, and so leaves the loop.

**Test.** `SmallGatewayTest.oneRequestForManyBigAnswersIsSentAPieceAtATime`, `LiveQueriesTest.aTurnOfManyPiecesIsOneEvent`, and [`one-live-request-stops-a-gateway`](../../testing/bugs/security/one-live-request-stops-a-gateway.py).

**Cost.** None that was seen. Small turns are still encoded once for all their readers.
