# Deep HTTP paths stopped a gateway

**How it showed.** With [pipelining bounded](http-pipelining-stops-a-gateway.md), 2,000 requests with a wrong password and a path of 8,000 segments each still ran a gateway out of memory.

**Cause.** A request is weighed by its text. Its path was split into a string for each segment, and those were held while the password was checked.

**Fix.** Only four segments are kept, since no page has more than three.

**Test.** `SmallGatewayTest.strangersWhoAskForDeepPathsHoldLittle`.

**Cost.** None.
