# A source never started if its role could not end sessions

**Found by** a model that gave `hang/paused-capture-node-keeps-senders-that-no-role-may-end` a case for each right.

**How it showed.** With `EXECUTE` on `pg_terminate_backend` revoked, `CREATE SOURCE` succeeded, and the first read of a view timed out after 60 s.

**Cause.** Before each stream, `Slot.release` selected that function for the slot's user. PostgreSQL checks the right even if there is no such row.

**Fix.** It calls the function only if the slot is in use and the role may. Otherwise it waits for the server to end the silent stream.

**Test.** `LeaderMarkTest.aRoleThatMayNotEndSessionsCanTakeAFreeSlot`, and the script.

**Cost.** Two more statements for each look at a slot that is in use.
