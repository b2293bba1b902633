# A second replacement of a function returned before its view had switched

**How it showed.** A model testing replacements replaced a function while an earlier replacement was filling. The statement returned at once, and the view showed the first body.

**Cause.** A replacement took along the views that held the function's latest edition. This view held the one before.

**Fix.** It takes along every user that holds any replaced edition, even if the text is unchanged. If only a view's pending definition uses the function, it gives `40001`.

**Test.** `StoredQueriesTest.aReplacementTakesAlongTheViewsThatAnEarlierOneHasYetToSwitch`. **Cost.** The statement waits, as the manual says.

**Then it hung.** Once such a replacement was filled before its commit, the two statements overtook each other for ever: each got `40001`, and was run again.
That conflict now counts as one that lasts for a fill, so the earlier statement gives `40001` after two more tries. Only the script shows that.
