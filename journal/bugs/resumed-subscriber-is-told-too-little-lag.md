# A new subscriber was told its own wait as the view's lag

**Seen:** with the view stores away for 12 s, a subscriber who resumed on another gateway was told 2 s.

**Cause:** that gateway had no moment of the view to measure from, and gave the time since the subscription began.

**First fix:** it said that the lag was unknown. After every node was killed, that is all that subscribers 17 s behind were told.

**Fix:** a frontier holds no time, but the controller's log of moments does. The gateway asks it for the last moment that had the `AFTER` frontier, and gives that age or the wait,
whichever is longer, as "at least". It is said of the subscription, since the view itself may be further on. The stores know the view's own moment, but they are what is away.

**Test:** `SmallGatewayTest` bounds the figure from both sides, with and without `AFTER`.
