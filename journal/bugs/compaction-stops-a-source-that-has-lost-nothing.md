# Compaction stops a Kafka source that has lost nothing

Script: `hang/compaction-stops-a-source-that-has-lost-nothing`. Found by a model testing the fixes.

**How it showed.** While Freshet was down, the cleaner took the anchor's record and its epoch's first. The source then stopped until `RESYNC`, saying that its log had been put back. It took a table whose expiry had been reset, or one whose keys had all been sent again in another spelling.

**Cause.** `Survivors.kinshipOf` takes `MISSING` alone for proof of another log, unless the table has a rule of expiry at present. A row that once expired gives that, and so does a key's older spelling, which the cleaner keeps for good. Only the oldest 256 kB are compared, where just such records lie.

**Fix.** A record that is older than its key's row proves nothing, and the cursor remembers which tables have ever had a rule of expiry. [The design](../kafka-evidence.md) has the rest. The script is the test.
