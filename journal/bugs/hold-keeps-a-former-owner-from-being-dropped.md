# The hold kept a former owner from being dropped

**How it showed.** A tester who had not written [the fix for owners' dumps](hold-keeps-an-owner-from-adding-partitions.md) got 2BP01 from `DROP ROLE` after `REASSIGN OWNED`. `DROP OWNED` freed the role, and so did another `INSTALL HOLD`.

**Cause.** `pg_dump` locks and reads every table, and the gate was one. So each table's owner got `USAGE` on the hold's schema and `SELECT` on the gate, and a grant by name does not follow a change of owner.

**Fix.** A new hold's gate is a view. `LOCK TABLE` takes a view as it takes a table, but `pg_dump` reads a view from the catalog alone. From version 18 on it reads sequences by oid too, so it names nothing in the schema,
and no table's owner gets a grant. Such an owner can no longer lock the gate either.

**Test.** `HoldTest` runs a real `pg_dump` as a table's owner and then drops that role, which failed without the fix. Its older case now starts from a gate that is a table.
On 17.10 and 18.6, such an owner's plain, schema-only, data-only, clean and custom dumps worked, and the restored database took a write with the sequence armed.

**Cost.** Not timed. A lock on a view also walks its query, which is empty.

**What remains.** The grants, and so the 2BP01, stay in two cases.

- Before version 18, `pg_dump` reads the sequence by name, which takes `USAGE` on the schema (`hold-keeps-a-former-owner-before-postgres-18`).
- A gate that is a table stays one until `REMOVE HOLD`. Replacing it takes the strongest lock, and a new gate with another owner than the triggers' functions would fail the application's commits.

**Considered, and not built.**

| Idea | Why not |
| --- | --- |
| Grant to `pg_database_owner` alone | A table's owner who doesn't own the database loses `pg_dump`, which is worse than an error that names its cause. |
| Grant to all | Any role could lock the gate by preparing a statement. |
| Grant to all, with lock modes that a prepared `SELECT` doesn't conflict with | Writers would need `SHARE`, which a prepared `INSERT` blocks. |
| A group role, since `DROP ROLE` removes memberships | It needs `CREATEROLE`, and outlives the database. |
| A second schema for the sequence, open to all | It would serve 16 and 17, but installing, arming and removing would each have two layouts to know. |
