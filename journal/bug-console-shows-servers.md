# Any role could see where PostgreSQL's servers are

**Seen:** by reading. `freshet.sources` hides a source's servers from all but superusers, and `/console/state` gave them to every role.
The reasons for stalls quote them too, in `waiting_for`, notices and `lag` events.

**Fix:** the console's state leaves the server out for such a role, and `User.sees` takes hosts and ports out of every reason.

**Test:** `HiddenServersTest`. **Cost:** none.
