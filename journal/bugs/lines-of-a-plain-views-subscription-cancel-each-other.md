# The lines of a plain view's big frontier cancelled each other

Script: `promise/lines-of-a-plain-views-subscription-cancel-each-other`. Found by a model testing the refresh.

**How it showed.** An update of a hidden column in 100,000 rows removed and added each shown row at one frontier.

**Cause.** The projection added up one batch at a time.

**Fix.** An update of several batches is projected and added up off the loop, once for all who see it so, by the mirror's sort that spills to disk. First snapshots, and projections that keep every column, are streamed as before, since their lines can't cancel.

**Test.** `ResumingSimulationTest.theLinesOfAPlainViewsBigFrontierDoNotCancelEachOther`.

**Cost.** The first line of such an update waits for the sum. That was not timed. A hash table of the rows would have been simpler, but has no bound on its memory.
