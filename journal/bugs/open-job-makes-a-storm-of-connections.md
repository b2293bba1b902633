# An open job made a storm of connections

**How it showed.** While any open transaction had dropped a temporary table, Freshet opened and broke a replication connection for each batch of changes.

**Cause.** A strong lock on any object was taken for DDL that might have [committed unseen](../postgres-ddl.md#ddl-that-has-committed-and-cant-be-seen), and dropping a table locks its types. Each look into the log took a new connection,
so a long `CREATE INDEX` on a published table did the same.

**Fix.** Only locks on what a description is made from count: published relations, schemas, publications, and types that are not a table's own. And one connection reads on from batch to batch while such a lock is held.

**Test.** `PendingDdlTest`.

**Cost.** One WAL sender for as long as such DDL is open.
