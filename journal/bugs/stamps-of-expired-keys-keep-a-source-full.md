# The stamps of expired keys keep a source full

Script: `hang/stamps-of-expired-keys-keep-a-source-full`. Found by a model testing the fixes.

**How it showed.** Under a quota of 8 MB, an upsert table of two partitions got 300,000 small keys that expire after 10 s. Its source still had no room 90 s later. With one partition the table was empty and level within half a minute.

**Cause.** A full source can't catch up, so `ExpiryEdits.LEAVING_STAMPS` leaves a tombstone for each row that expires. That is nearly as big as a small row, counts against the quota, and is never removed.

**Fix.** None yet.
