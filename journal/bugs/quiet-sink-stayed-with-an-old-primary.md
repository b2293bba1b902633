# A quiet sink stayed with an old primary after its name had moved

Script: `wrong/quiet-sink-stays-with-a-fenced-primary-after-its-name-has-moved`. Found by a model testing the sinks.

**How it showed.** A failover lost the sink's last commit, and the old primary was made read-only. The sink said that it was current, while its URL led to a table with the old row.

**Cause.** It checked its table on the connection that it had, and moved only when a write failed.

**Fix.** A sink's session has the sources' `AddressWatch`. It logs in anew every 5 s, and connects again if that leads to another primary. A standby doesn't count: a name that leads to either would have the sink give up a good connection.

**Test.** `UsersRowsTest.aQuietSinkFollowsItsAddressToAnotherPrimary`.

**Cost.** A login and a thread for each sink of a table. A source's period of a second would cost a server with a hundred sinks a hundred processes a second.
