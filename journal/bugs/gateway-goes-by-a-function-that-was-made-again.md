# A gateway went by a function that had been made again

Script: `wrong/gateway-goes-by-a-function-that-was-made-again`. Found by a model testing the fixes of names.

**How it showed.** A gateway that had been cut off computed later commits with a dropped function, or read a view that a namesake had come before in the search path.

**Cause.** Only views' full names counted as names that can pass.

**Fix.** So does a function's name that was used before or has a namesake, and a view's that has a namesake in another schema. They are [marked as passing](../passing-names.md), and refuse no frontier, since viewpoints see to that.

**Test.** `RenamingSimulationTest.aGatewayThatHasMissedANamesakeDoesNotGoByTheOldOne`.

## Names that a drop uncovers

Script: `wrong/gateway-goes-by-a-view-whose-drop-uncovered-a-namesake`. Found by a model testing the core.

**How it showed.** The same happened when a drop or a renaming uncovered a namesake, or when that was in a source's schema.

**Cause.** Only taking a name counted, and only in `public` and the schemas that were made.

**Fix.** Leaving a name marks all its namesakes, and views' bare names are remembered as functions' were. A table on either side outdates the earlier catalogs. So does any function that comes or goes, since it may hide a built-in one.

**Test.** `norByOneThatHidAnotherOrIsHiddenNow`.

**Cost.** Such a drop waits as a swap does.

## Tables, and readers by a full name

Scripts: `wrong/cut-off-gateway-uses-a-table-that-a-namesake-hides` and `promise/drop-in-another-schema-makes-a-qualified-name-unreadable`. Found by models reading and testing that fix, which caused the second.

**How it showed.** A cut-off gateway read a table that a new view had come before. And under two faults, dropping `dev.m` made `prod.m` unreadable.

**Cause.** The mark was on an object, so it held up all its readers. For that reason tables got none, and a new table could also hide a view unnoticed.

**Fix.** The mark is on the name that came or went (`Property.Contested`). It holds up only a statement that writes no schema, and searches that one and another. A name that hides a built-in table waits for all running gateways, since no shard takes part.
A gateway that has restarted finds no table behind another schema until it has reached the controller.

| Not chosen | Why |
| --- | --- |
| Ask the controller at each search that passes over a schema | Such sessions could not write through an outage of the controller. |
| Fence the hidden table at its source | That would stop its full name too. |
| Let the statement succeed, and only hold the name | The cut-off gateway would use the table after the answer. |

**Tests.** In `RenamingSimulationTest`, `aSearchWaitsWhileAGatewayMayEndItElsewhere` and the three after it.

**A miss on the way.** At first a second try under the full name succeeded while the mark stood. It now waits too (`norBeforeItsNamesakesHave`).

**Cost.** Making a namesake of a built-in table takes one more change of the catalog, which was not timed. While a gateway is cut off or paused, it commits but gives `40003` after 5 s.

**Left.** A followed table's arrival counts for nothing, since no statement of Freshet's makes it. Before the raise there are no marks.
