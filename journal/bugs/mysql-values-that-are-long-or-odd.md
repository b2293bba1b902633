# Long MySQL rows stalled a copy or killed capture, and a SET gained a comma

**Found by** a model testing the MySQL connector.

**How it showed.** A row of three 15 MB blobs was never copied. 16 MB of latin1 ended all capture nodes. `SET('', 'cold')` gave `,cold`.

**Cause.** The limit on a row was checked for each value alone, and before its conversion. Members were joined otherwise than MySQL joins them.

**Fix.** A long row is read value by value, and those that don't fit are passed over. Conversions count what they would give before they give it. A budget in the query was set aside, since it has the server write each JSON value out several times.

**Tests.** `MysqlTablesTest.onlyTheValuesThatDoNotFitInARowFail`, and the tables of `MysqlMishapsTest`.

**Shown by** `crash/mysql-value-that-grows-in-conversion-kills-capture`, `hang/mysql-row-of-over-40-mb-is-never-copied` and `wrong/mysql-set-with-an-empty-member-gains-a-comma`.
