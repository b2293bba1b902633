# The hold misses a table whose trigger function has another owner (open)

**Found by** a model reading [the hold's design](../postgres-hold-ownership.md). `promise/hold-misses-a-table-whose-function-has-another-owner` shows it. It takes an explicit `ALTER FUNCTION ... OWNER`, and no answer depends on it.

**Cause.** The function runs as its owner, who may not name the gate. If all could, any role could keep the hold from being taken.

**Tried.** When it was denied, the function read a view in an open schema. That view called a second function, which locked the gate, but only for a role that owns one of the hold's functions. The script passed.
One case of `HoldTest` failed, since a takeover left the new function to the old owner, which could be mended.

It was undone for another reason, found by reading. The hold's owner can replace that view, and so run any code as the third role. Locking the gate runs no code, and every way around its name does.

`INSTALL HOLD` as a superuser takes the function back.
