# Two sources on one MySQL server showed half a transaction

**Found by** a model testing the connectors.

**How it showed.** A view over two databases of one server had one half of a transaction that wrote both.

**Cause.** The source that was the instant counted a commit that had begun. The other's second reading counted only those that were executed, so it seemed to have stood still.

**Fix.** Both readings count what has begun. A fresh read may wait for one more sync of the log.

**Tests.** `wrong/two-sources-on-one-mysql-server-split-a-transaction.py`.
