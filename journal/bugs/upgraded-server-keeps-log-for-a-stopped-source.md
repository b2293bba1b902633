# An upgraded server kept its log for a stopped source

**Found by** a model testing PostgreSQL sources (`promise/upgraded-server-keeps-log-for-a-stopped-source`).

**How it showed.** `pg_upgrade` brought the slot along. The source waited for `RESYNC`, and the slot kept all the new server's log.

**Cause.** [Slots are dropped](stopped-source-keeps-log-that-it-cannot-use.md) once a stop is in the source's log. Another cluster at the address is not logged as one, since the old may come back.

**Fix.** A slot on another cluster is dropped too. It can't continue this log, whichever comes back.

**Test.** `PostgresWaitsTest.aSlotOnAnotherClusterGoesAndAHoldThatMayBeLeftIsNamed`.

**Cost.** None.
