# Any role could see where PostgreSQL's servers are

**Seen:** by reading. `freshet.sources` hides a source's servers from all but superusers, and `/console/state` gave them to every role.
The reasons for stalls quote them too, in `waiting_for`, notices and `lag` events.

**Fix:** the console's state leaves the server out for such a role, and `User.sees` takes hosts and ports out of every reason.

**Test:** `HiddenServersTest`. **Cost:** none.

## What a server said

**Seen:** by reading, and then in a test. When `pg_hba.conf` refused Freshet, any role with a view over the source read PostgreSQL's user and database in `waiting_for`.

**Cause:** only the hosts in the catalog were taken out. The rest of what a server or the driver says went through: names of roles, databases, slots, publications and key files, and values in an error of decoding. So would the address of a server
that had just been left.

**Fix:** whoever writes a reason marks an address, or anything that was said by a server, the driver or an exception, as `Confidential`. `User.sees` shows a role none of it.

**Test:** `HiddenServersTest.aRoleIsNotToldWhatAServerHasSaid`, which failed without the fix. **Cost:** a role sees that a server doesn't answer, but not why.
