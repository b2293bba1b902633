# Frequent DDL on one table stalls every view of its source

Script: `hang/frequent-ddl-on-one-table-stalls-every-view`.

**How it showed.** A tester who had not written the code dropped and made a published table 20 times a second, on a busy machine. A view over another table fell 29.9 s behind in 30 s, and 8.3 s in another run.
With no pause between the statements, it stood still for all 15 s in three runs of three, and in one with `TRUNCATE`. With that table unpublished it was 0.3 s behind.

**Cause, by reading.** At each change of any table, `TableKeeper.follow` moves the source's one `describedAt` to the server's present position, and `Verdicts` refuses every moment before that.
So while the next statement comes before a pass of `Pump` has ended, no moment is accepted.

**Fix.** That refusal keeps a view from showing a table in a shape that it didn't have yet, so it is needed only for a table that keeps its id and can be read.

- A table that is new, gone or being copied no longer costs a moment.
- One that is altered three times over 600 ms, with no moment in between, is set aside until it is calm. Its views are frozen, and it keeps its rows.
- The decoder waited for a look at the catalog for each unknown relation, so it could take about 20 a second. It now waits only for one that is newer than its description.
- Each `TRUNCATE` waited for the log to be applied, to count the table's rows. It goes by the last count.

**Test.** `CopySimulationTest.aTableThatIsAlteredWithoutAPauseStallsNoOther`.

Two more stalls of the kind were mended later.

- A table with partitions or children. The watch for members that came and went had one statement for all parents, so it could only refuse the whole source's moments. Each parent now has its own too, which is asked
  when the common one has stirred. A parent that has stirred counts as altered. With partitions made and dropped without a pause, the other view was 0.4 s behind at worst when a primary was decoded, and 0.1 s with a standby.
- A stream that is behind by more than the time between two alterations. Each streak ended after half a second of calm, and the next alteration refused the moments that the stream had yet to reach. A streak now lasts until the stream has passed its last alteration.

`PostgresMembersTest.membersThatComeAndGoWithoutAPauseStallNoOtherTable` timed out once in its first 18 runs with partitions, on a busy machine, and left no evidence. A guess is that the server's decoder was slower than the DDL. The test now reports what it waited for.

A migration that alters hundreds of tables in turn [needed another fix](migration-of-many-tables-stalls-every-view.md).
