# A dead gateway's new table shows in `freshet.changes` (open)

**How it shows.** A gateway dies between the source's commit of a new table's rows and the catalog's commit. There is no table, and its rows are in the changes.

**Cause.** Only the gateway tells the source to discard them.

**Tried.** That [cured a commit that is refused](bug-failed-commit-shows-in-changes.md). Having the controller decide, as it does for a fence, has not been tried.

**Test.** `bugs/wrong/rows-of-a-dead-gateways-new-table-show-in-changes.py`, expected to fail.
