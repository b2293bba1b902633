# Frequent DDL on one table stalls every view of its source

**Open** (`frequent-ddl-on-one-table-stalls-every-view`).

**How it showed.** A tester who had not written the code dropped and made a published table 20 times a second, on a busy machine. A view over another table fell 29.9 s behind in 30 s, and 8.3 s in another run.
With no pause between the statements, it stood still for all 15 s in three runs of three, and in one with `TRUNCATE`. With that table unpublished it was 0.3 s behind.

**Cause, by reading.** At each change of any table, `TableKeeper.follow` moves the source's one `describedAt` to the server's present position, and `Verdicts` refuses every moment before that.
So while the next statement comes before a pass of `Pump` has ended, no moment is accepted.

**Why it is open.** No fix was attempted. The catalog is read as it is now and not as it was at a position, so that refusal is what keeps a view from showing a table in a shape that it didn't have yet.
A moment is the whole source's, and a fix must make it hold for some tables only. A mistake there gives wrong rows, where this is a stall.
