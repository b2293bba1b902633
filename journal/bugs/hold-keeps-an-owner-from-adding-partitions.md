# The hold kept an owner from adding partitions, and from dumping

**How it showed.** A tester who had not written the code installed the hold in a database whose owner was no superuser. That role then got 42501 from `CREATE TABLE ... PARTITION OF` and `ATTACH PARTITION`, and its `pg_dump` failed.

**Cause.** The hold revokes everything from everyone else, so that no other role can take it or keep it from being taken. But PostgreSQL checks `EXECUTE` on a trigger's function when a partition gets its parent's trigger,
and `pg_dump` locks and reads every table.

**Fix.** Anyone may execute the trigger function of a partitioned table, so a later change of owner does no harm. Putting it on another table takes `USAGE` on the schema.
That, and `SELECT` on the gate, go only to the database's owner and the published tables' owners. It is not given to all, since a role with `USAGE` can lock the gate just by preparing a `SELECT ... FOR SHARE`.
On PostgreSQL 18 a role with no privilege on a table got its `RowShareLock` that way.
Owners can keep the hold from being taken through their own tables anyway. They still can't take it or arm it.

**Test.** `HoldTest`, which failed without the fix. The script runs a real `pg_dump`.

**Cost.** Any other role that dumps the database needs `pg_read_all_data`. A table's owner that is not the database's has a grant in the hold's schema, which `DROP OWNED` must remove before `DROP ROLE`.
[A later fix](hold-keeps-a-former-owner-from-being-dropped.md) ended both costs on PostgreSQL 18.
