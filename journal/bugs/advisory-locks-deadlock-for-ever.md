# Deadlocks of advisory locks never ended

**Found by** the developer who built them, and listed as a known issue. `hang/advisory-locks-deadlock-for-ever` shows it.

**How it showed.** Two sessions that each wanted the other's lock waited until a timeout, and none is set by default.

**Cause.** A waiter only polls. Nothing looked at who waits for whom.

**Fix.** About once a second, a waiter that holds a lock takes the census behind `pg_locks`. Gateways answer that at different times, so it takes two, and counts only the waits that are in both. Of a circle, the statement that began last gets `40P01`. Every waiter works out the same one, so no message was added.

**Weighed and dropped.** PostgreSQL fails whichever waiter looks first, under a lock on its whole table of locks. Without that lock, two that looked at once would both fail.

**A bug of the fix.** A waiter stopped polling for the censuses, so beside a paused gateway its `lock_timeout` came 4 s late. A model testing the fix found that (`promise/lock-timeout-is-late-while-a-gateway-is-paused`). It now polls on.

**Test.** `DeadlocksTest`, and `ActivityTest.aDeadlockFailsOneStatementAndTheOthersGoOn`.

**Cost.** Two calls to each other gateway a second, for each such waiter. The code is new, so it needs cluster version 6.

**Left.** A lock still gives `57P03` while a gateway is out of reach. One of its sessions may hold it, and no timeout may take a lock away.
