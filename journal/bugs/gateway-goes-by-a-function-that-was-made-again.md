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

**Cost.** Such a drop waits as a swap does, and so do its namesakes' readers, even by a full name (`promise/drop-in-another-schema-makes-a-qualified-name-unreadable`, open). Tables get no mark, since they must stay usable without the controller. So a gateway that is cut off with its shard can still show a view that a table now hides, or read a table that something else does.
A followed table's arrival counts for nothing. **Open:** `wrong/cut-off-gateway-uses-a-table-that-a-namesake-hides`, for which no fix has been tried. The new name could wait until all gateways have heard.
