# The wrong one of two writable MySQL servers was followed

**Found by** models testing the MySQL connector and the connectors.

**How it showed.** An old primary came back with a commit that the failover had lost, and Freshet stayed with it. In a replication group it stayed with a member that was cut off.

**Cause.** Servers that lacked something taken were dropped before divergence was looked for. And only a server's own UUID counted as its commits, which a group's never have.

**Fix.** Divergence is looked for among all writable servers, a group's series counts as each member's own, and a leader never goes back to a former primary beside another that takes writes, until it has seen that one step down. Groups with several primaries are refused.

**Tests.** `SurveyTest`, and `MysqlMishapsTest` with `OLD_PRIMARY_RETURNS`.

**Shown by** `wrong/old-mysql-primary-that-comes-back-is-followed` and `wrong/mysql-group-that-elects-a-primary-leaves-views-on-the-old-one`.
