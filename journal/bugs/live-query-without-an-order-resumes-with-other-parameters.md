# A query that only filters resumed with other parameters

**How it showed.** A model testing live queries resumed `SUBSCRIBE (SELECT id FROM loads WHERE depot = $1)` with another depot. The client kept the first depot's rows for good.

**Cause.** Such a query is served as a filter of its view, and only live queries put their plans and parameters in the frontier's digest.

**Fix.** The digest has its filter, its columns and its parameters.

**Tried.** The whole plan would name the view's definition, and such a subscription must go on through a replacement.

**Test.** `LiveQueriesTest.soIsAQueryThatOnlyFilters`, and [`live-query-without-an-order-resumes-with-other-parameters`](../../testing/bugs/wrong/live-query-without-an-order-resumes-with-other-parameters.py).

**Cost.** Such a query's frontier from 0.5.0 gives `72000` once.
