# A big row was copied for each subscriber

**Seen:** one row of 8 MB and 200 slow subscribers used up the gateway's direct memory.

**Cause:** the encoding was shared, but each socket was given all of it at once, and so a copy.

**Fix:** a long piece is written 128 KiB at a time, as the socket takes it. The shared bytes, and any big update that is being read,
are claimed once. A big update's encodings are held softly, since clients can ask for any number of formats. A socket that is full claims
its buffers. Claiming each copy was the simpler fix, but it would have refused eager readers for no need.

**Test:** `SmallGatewayTest`. **Cost:** a subscriber that is cancelled in the middle of a long line is cut off if there is no room for the rest.
