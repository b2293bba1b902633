# A dead gateway's new table showed in `freshet.changes`

Also `rolled-back-column-makes-a-table-refuse-every-insert`.

**How it showed.** A gateway died between the source's commit of a new table's rows and the catalog's commit. There was no table, but its rows were in the changes and
on the source's disk. The developer found it by reading the fix for [a commit that is refused](failed-commit-shows-in-changes.md). A tester who had not written the code
found the second with a script: a `NOT NULL` column that was added to a new table and rolled back made it refuse every insert.

**Cause.** The source took the creating transaction's word for a table. Only the gateway told it otherwise, and the definition that it logged was that of the last statement.

**Fix.** That transaction binds its statements to a *tentative* definition, at generation -1. The catalog's, at generation 0, replaces it whole. If that doesn't come within
5 s, the source asks the controller, which either has the table or logs that it never will, and has it freed. A replica's read of whole changes waits at an undecided table and leaves out a freed one.
So a read between the two commits neither shows rows that then vanish, nor skips rows that then count. The check of a new table's `NOT NULL` columns moved ahead of the source's commit, since a long one would have outlasted the 5 s.

**Rejected.** Freeing whatever the catalog lacks: `restore --new-history` loads tables before it defines them. An ordinary fence would make writes wait, and can't be told from a `DROP`'s.
Removing the table from the source's state, as the first fix did, races with commits that are proposed but not applied.

**Tests.** `DdlAndWritesSimulationTest`: `theRowsOfADeadGatewaysNewTableAreNeverAmongTheChangesAndAreFreed`, `aReadOfTheChangesWaitsForANewTablesFate`, `aTableThatItsOwnTransactionDropsHasNoChanges` and
`aNewTableKeepsNoDdlThatWasRolledBack`.

**Cost.** One more round trip for a transaction that makes and fills a table. It gets `40001` if its gateway is held up for 5 s between the two commits. A read of `freshet.changes` waits that long after such a death, or until the
controller is back. The controller keeps the id of each aborted table for good, since its gateway may only be paused.

**A suspicion.** By reading, huge DDL might outlast those 5 s. The controller logs a change as soon as it arrives, so only its way there counts. A table with its rows committed beside 14 views of a megabyte each, in 3.2 s, and beside 1,500 small ones in 0.2 s.
That was one run on a busy machine. A slower network could still give `40001`, with nothing committed.
