# A stopped source kept log that it could not use

**How it showed.** A source that waited for `RESYNC` kept its slot, and the primary's log grew without end.

**Cause.** Slots were tended only while a source was streaming. `RESYNC` makes a new one anyway.

**Fix.** Once the stop is in the source's log, the slot is dropped on each server that answers. A source that can still go on by itself, as when its disks are full, keeps its slots.

**Test.** `PostgresSlotsTest`.

**Cost.** None.
