# A live query kept an entitlement of a table that had been copied afresh

**How it showed.** A model testing live queries cut a gateway off from the controller, and altered PostgreSQL's table of staff. Somebody who was then dismissed went on getting new rows, at fresh frontiers.

**Cause.** The log has no more changes of an old copy, which looks like a quiet table. Only the gateway's own catalog ended the query. A dropped or altered built-in table had the same gap.

**Fix.** A change of the catalog that ends a table's definition raises the version that every later moment names. A board shows no moment until its tracks have been checked against that version. Waiting in the feed, as other subscriptions do, would not do: the page was computed before.
A table that was only copied afresh now ends the query with `72000`, and not `42P01`.

**Tried.** The replica could refuse such a range. But workers read the same ranges for frozen views, so it would need a new kind of read, and a new cluster version. This fix applies before the raise.

**Test.** `HiddenRowsSimulationTest.aGatewayThatHasNotHeardOfATablesEndShowsNoLaterMoment`, and [`live-query-keeps-an-entitlement-of-a-table-that-is-copied-afresh`](../../testing/bugs/security/live-query-keeps-an-entitlement-of-a-table-that-is-copied-afresh.py).

**Cost.** A gateway that hears its stores but not the controller now stalls at a table's drop or change of columns, as it does when a view's name passes on.
