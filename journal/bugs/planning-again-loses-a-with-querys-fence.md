# Planning a view again loses the fence of its WITH query

Script: `wrong/raise-fails-a-view-whose-with-query-is-read-twice`. A model testing upgrades found it. In 0.5.0 a change upstream did the same.

**How it showed.** After the raise, a view that had answered gave `22P02`, for a row that its `WITH` query leaves out.

**Cause.** A `WITH` query that is read twice is computed apart. The binder finds that out in a first pass, and remembers the query's node. A stored text was parsed again in each pass, so the second never met that node.

**Fix.** A binding parses each stored text once (`Inlining.parsed`), as it did already for plain views. The raise plans every view again, which gives back the fences that 0.5.0 lost.

Comparing nodes by value would have needed no care from callers, but two equal `WITH` queries of which one is read once would both be fenced, and could then fail where PostgreSQL doesn't.

**Test.** `RenewalTest.aWithQueryThatIsReadTwiceIsPlannedAgainAsItWas`.
