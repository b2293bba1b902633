# Some subscribers stayed on a cut-off gateway

No script. Found by the checker's `three-failures`, on starved cores. **Open**, and not reproduced.

**How it showed.** Some of Lumen's subscribers stood still for all 28 s of a cut, while the checker's own left within 3.5 s.

**A wrong guess.** The load's subscribers mind silence only in some scenarios, so they might not have been watching at all. But the checker always gives them its limit.

**Likely cause.** A cut-off gateway is silent once, for 1.75 s, and clients leave after 1.5 s. A client whose loop is over 0.25 s late reads the next notice first, and the notices each second then keep it.

| Option | Why not |
| --- | --- |
| Fall silent again every few notices | It breaks the promise of a notice each second, for those who have no other gateway. |
| A longer silence | It only moves the margin, and delays the first notice. |
| End the stream with an error | Through an outage of the controller every gateway would do so. |

A notice that says "cut off" by a code of its own would settle it, but needs a new rule for clients.
