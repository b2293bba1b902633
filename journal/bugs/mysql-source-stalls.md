# A MySQL source stalled under two series of GTIDs or many tables, and a paused node held up writers

**Found by** a model testing the MySQL connector.

**How it showed.** Tagged and untagged commits at once kept ending the stream. With 1,500 tables each DDL took 10 s. A capture node that paused in a chunk kept its lock for a minute.

**Cause.** `gtid_owned` has no comma between series. Tables were looked up in lists by whole definitions. `MAX_EXECUTION_TIME` doesn't end a blocked write.

**Fix.** The set is also parted after a thread's number, tables go by their ids, and chunks' sessions have `net_write_timeout = 5`.

**Tests.** `GtidsTest`, `hang/each-ddl-stalls-a-mysql-source-of-many-tables.py` and `promise/paused-capture-node-keeps-mysql-writers-behind-ddl.py`.

**Also shown by** `hang/two-series-of-gtids-at-once-break-the-stream`.
