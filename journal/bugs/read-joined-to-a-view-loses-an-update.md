# A read beside a view took no part in conflicts

**Seen:** a serializable transaction read a balance in a join with a view, wrote it back, and erased a deposit made in between.

**Cause:** a table that is joined to a view or another source is read at a replica, at the statement's moment. Before the first write
nothing told the primary of that read.

**Fix:** `ReplicaReads` remembers such scans. The first write to their source, or DDL that is checked there, repeats each at the
primary and at the replica, and compares digests. From then on the primary watches it like any read. The replica is read again
because a query may stop early, and so that transactions that never write pay nothing.

**Test:** `ReplicaReadsTest`. **Cost:** two more scans for each such read, in a transaction that goes on to write. It gets `40001`
if the replicas no longer keep the moment.
