# A plain view showed hidden rows to an older block, and after a regained right

**Found by** the model that built [births](../births.md), which listed both as left.

**How it showed.** A role began a block, was then granted a plain view, and read it at the block's moment, with a row that had been hidden before the grant. And a subscriber could resume at a moment when the view's owner had no right to its inputs.

**Cause.** A block's moment was never compared with the birth, since PostgreSQL answers there too. And only grants and replacements made births.

**Fix.** A block whose moment is before the birth gives `40001`, or takes another moment if nothing was read yet. So does one that the replicas answer for at a past position. A plain view gets a birth whenever it stops being withheld, whichever statement did that.

**Tests.** Two in `HiddenRowsSimulationTest`, and `security/plain-view-shows-old-rows-to-an-older-block-or-after-a-regained-right`.

**Cost.** One more reason for `40001` in a block that only reads. After a regained right, subscribers can't resume from before it.
