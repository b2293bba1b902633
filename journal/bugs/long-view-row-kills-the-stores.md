# A long row of a view killed each store leader

**How it showed.** A view showed a 14 MB value five times. Its step was over the log's 64 MB, which was an assertion.

**Fix.** A worker turns a view's row of over 33 MiB into error `54000`, which goes away when the row is mended. The shard's leader refuses any piece that no command can hold.

**Test.** `OversizeSimulationTest.aRowThatIsTooLongFailsItsViewUntilItIsMended`.
It was seen failing with the fix undone.

**Cost.** Rows of 33 to 64 MiB, which a big enough heap could take, now fail their view.
