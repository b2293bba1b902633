# A drop committed, and its name still stood

**How it showed.** A block dropped a table. Another session dropped it too and made it again. The block then committed, and the table was there. A tester who had not written the code saw it once.

**Cause.** A drop goes by id, and the catalog skips one whose object has gone. Views and indexes were the same.

**Fix.** Each drop comes with a guard, which gives `40001` if its name has come to stand for something else. Two drops with nothing made in between still both succeed, as `IF EXISTS` needs.

At first the guard kept drops from counting as upkeep in a full catalog. A tester saw that by reading, and it has no test.

**Test.** `DdlAndWritesSimulationTest.aDropDoesNotCommitAndLeaveWhatWasMadeAgainMeanwhile`. **Cost.** A new kind of catalog change.
