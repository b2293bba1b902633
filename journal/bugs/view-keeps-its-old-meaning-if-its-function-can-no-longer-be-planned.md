# A view keeps its old meaning if its function can no longer be planned

Open. A model testing the clients and connectors found it.

**How it shows.** A function's quoted body uses its parameter as a percentile's fraction, and a built-in table gains a column of that name. Calls then give `0A000`, but a materialized view over it goes on giving 1, where PostgreSQL gives 2.

**Cause.** `Replanner.withOtherRows` drops a new plan that has a failure, and keeps the old one.

**Tried.** Nothing. The view should fail, as it does over a followed table.

**Test.** The script of this name.
