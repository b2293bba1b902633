# Smaller faults of sinks and PostgreSQL sources

Found by models testing the sinks and PostgreSQL sources. Each script is also the test, unless one is named.

| Script or report | Cause | Fix |
| --- | --- | --- |
| `lost/sink-of-an-unraised-cluster-deletes-rows-through-a-foreign-key` | At cluster version 6 a table had no guard. | That version is no longer spoken, so every claim installs the guard, also on a table of 0.4.1. |
| `hang/sinks-trigger-stops-a-subscriber-that-was-a-standby` | The guard knew a copy only by its oid, which a physical copy keeps. | It lets a replica's write pass under another system identifier. The role alone would leave the real table open to a subscription, and the identifier alone disarmed it after `pg_upgrade` (`wrong/pg-upgrade-disarms-a-stopped-sinks-trigger`). |
| `hang/wide-array-in-a-key-keeps-a-sink-from-loading` | Only arrays of texts were hashed, since other types' hashes collide, as for 1 and -1. | Other arrays are hashed in a column that has a long one. A collision there is refused, and never taken for the same key. `UsersRowsTest.aKeyMayHoldALongArray`. |
| `hang/old-lock-wait-makes-a-sink-slow-to-notice-a-lost-connection` | Any write of over a second kept the longer patience for 10 s more. | Only one that needed it does. |
| `promise/dropped-sinks-trigger-stays-if-the-gateways-restart` | Only the gateways' memory knew of the trigger, once the sink's last commit was settled. | The catalog keeps the sink as a stopped run for a day, or until the trigger is gone. Keeping the run itself would have made later statements wait for it. |
| A source said `streaming` while a standby in `synchronized_standby_slots` was down | Nothing looked. | It says `waiting`, and names the slot. `PostgresFailoverSlotsTest`. |
| Any role could keep a `keep_pace()` job waiting, with its locks | The function believed every session with the right `application_name`. | It counts only roles that may replicate. `PostgresPaceTest`. |
