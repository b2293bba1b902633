# A new subscriber was told its own wait as the view's lag

**Seen:** with the view stores away for 12 s, a subscriber who resumed on another gateway was told 2 s.

**Cause:** that gateway had no moment of the view to measure from, and gave the time since the subscription began.

**Fix:** it says that the lag is unknown, and gives the reason. A frontier holds no time, and only the stores know a view's moment.

**Test:** `SmallGatewayTest`. **Cost:** such a notice has no figure, and the event's `lag_ms` is null.
