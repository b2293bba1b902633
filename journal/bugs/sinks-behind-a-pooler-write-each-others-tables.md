# Sinks behind a pooler wrote each other's tables

**Found by** a model testing the clients and connectors. `testing/bugs/wrong/sinks-behind-a-pooler-write-each-others-tables.py`.

**How it showed.** Through PgBouncer in transaction mode, two sinks stored rows in each other's tables, and both were current.

**Cause.** The driver prepares statements as `S_1`, `S_2` and so on in each session, and the pooler shares sessions. It had also dropped the sink's settings.

**Fix.** Sources [refuse a pooler](pooler-url-breaks-the-applications-sessions.md). A sink needs nothing that outlasts a transaction, and some already run through one, so it adapts instead. If its settings did not arrive, or the server's
process is not the one that it was told of, it prepares nothing and makes its settings in each transaction. It ends only those sessions of earlier holders that have the progress locked.

**Test.** `TableIntegrityTest.leavesNoStatementInASessionThatAPoolerMayShare`, which failed before, and the script with PgBouncer 1.18.

**Cost.** Behind a pooler or a proxy that hides the process, each transaction has one more round trip, and each statement is planned anew.
