# HTTP computed in UTC for a role with another zone, and missed a subquery's GTIDs

**How it showed.** A model testing live queries read one plain view as one role, and got ids 2 and 3 by SQL, and 1 and 2 over HTTP. A model trying suspected bugs found that a read under a set of GTIDs didn't wait if only a subquery had that source.

**Cause.** Requests had their own short way to a plan. It bound with no zone, though it took the role's settings for `current_setting`. `/views` asked only for the first view's sources.

**Fix.** `Subscribing.settingsOf` gives the role's settings for the plan, its cache's key, the parameters of `/live` and the column values in an address. The last two had the same mistake. Instants are still written in UTC. `ViewRequest.sources` has the whole plan's.

**Test.** `LiveQueriesTest.httpComputesAndReadsValuesInTheRolesZone`, [`http-computes-a-plain-view-in-utc-for-a-role-with-a-zone`](../../testing/bugs/wrong/http-computes-a-plain-view-in-utc-for-a-role-with-a-zone.py) and [`http-ignores-gtids-for-the-source-of-a-subquery`](../../testing/bugs/wrong/http-ignores-gtids-for-the-source-of-a-subquery.py). The GTIDs have only their script.

**Cost.** A time without an offset in a request now means the role's zone, if the role or the database has one.
