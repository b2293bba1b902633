# Capture nodes ignored their free disk

**How it showed.** Found by reading: a database bigger than their disks would stop all three.

**Cause.** Only `postgres.data_bytes` was checked.

**Fix.** A source stops, and says why, while a majority of the nodes have less free than `consensus.disk_reserve_bytes`. That is checked at every batch, and every piece of a copy.

**Test.** `PostgresDiskTest`.

**Cost.** None.
