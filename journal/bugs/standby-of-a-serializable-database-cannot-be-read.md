# The standby of a serializable database could not be read

**How it showed.** A tester who had not written the code set a database's `default_transaction_isolation` to `serializable`, and restarted the standby. The source stood still, and `CREATE SOURCE` gave 08006.

**Cause.** A session's settings are sent as one query string, which ends in a `SELECT`. It changed the default level, but its own transaction had begun as serializable, which a standby refuses.

**Fix.** The string first sets the level of its own transaction.

**Test.** `StandbySessionTest`, which failed without the fix.

**Cost.** None.
