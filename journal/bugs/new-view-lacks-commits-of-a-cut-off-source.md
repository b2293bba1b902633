# A new view lacked commits of a source that was cut off

**How it showed.** A source took a commit while the controller could not reach it. A view that was created afterwards answered without that commit, at a frontier from before the cut.
A tester who had not written the code found it.

**Cause.** A new view waited for any fresh moment. After a second that could be one without its source, and the view then started at the source's last.

**Fix.** A view is placed only when its own sources have a moment that was taken after it was created. `CREATE` returns as before, and `waiting_for` names the source.

**Test.** `ForgettingSimulationTest.aViewThatIsCreatedWhileItsSourceIsCutOffWaitsForTheCommitsBeforeIt`.
It was seen failing with the fix undone.

**Cost.** Such a view can't be read until its sources are back.
