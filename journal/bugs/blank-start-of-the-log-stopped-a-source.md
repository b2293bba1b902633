# A blank start of the log stopped a source

**How it showed.** A server that restarted with zeros in place of the earlier pages of its log's file was said to have lost commits, and its source stopped until `RESYNC`, though its slot was intact
(`hang/restart-with-a-blank-start-of-the-log-stops-a-source`). By its source code, Neon starts every compute so. The script blanks pages of a real PostgreSQL's, and nothing was run on Neon.

**Cause.** A digest of the log that differs from the one we kept, or a commit that is not where it was, proves another history. `WalFiles` took zeros for such a proof.

**A fix that was not taken.** The first idea was to call every blank page unknown. But PostgreSQL itself leaves the rest of a file blank after a switch. A restored copy that had
switched early would then no longer be seen to lack DDL that views have shown.

**Fix.** A blank page is unknown only if a later page of its file is written, which no history of PostgreSQL's has. If a stretch ends in blank pages, `WalFiles` reads on to the file's end to find out.

**Test.** `WalFilesTest`, which failed without the fix, and also has a switch's blank end. And the script.

**Left.** Zeros behind a valid header can be a record's own bytes. So if all that is compared lies in the very page on which such a server starts, the source still stops.
