# One flipped bit kept a cluster from ever starting

**Found by** a model testing the core.

**How it showed.** With one bit flipped in a replica's spilled table of 220 MB, each `up` failed: `a-r1 stopped with status 70 ... block checksum mismatch`.

**Cause.** A map of over 128 MB is verified 5 s after the start, unless the file `damage-was-found` says to do it first. Only a failed read wrote that file. Here the replayed log spilled
sooner, a compaction met the bit, and the next write failed. So every start went the same way.

**Fix.** Every call into a map that fails with RocksDB's `Corruption` reports the damage: writes, copies and saves too. Their other failures, such as a full disk, don't.

**Test.** `RocksMapTest.soIsDamageThatACompactionMeetsFirst`, which failed without the fix, and `crash/flipped-bit-that-a-compaction-finds-keeps-the-cluster-from-starting.py`.

**Cost.** None. The first `up` still fails once.
