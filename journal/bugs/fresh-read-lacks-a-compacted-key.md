# A fresh read lacked a key that compaction had moved past its cut

**Found by** a model trying the suspected bugs.

**How it showed.** With fetches late for seconds, about half of the reads lacked a key that was never deleted.

**Cause.** A run was cut off at its last record before the cut, which hid a gap that reached the cut.

**Fix.** A hole is a run of its own, and spoils every cut that began before it was seen. The assumption of 0.5 s has gone. See [the entry on evidence](../kafka-evidence.md).

**Test.** `UnpackerTest`, and `wrong/fresh-read-lacks-a-key-that-compaction-moved-past-its-cut.py`.

**Cost.** None. Markers no longer spoil cuts.
