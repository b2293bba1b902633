# `AFTER` resumed under another view, function or setting

Scripts in `wrong/`: `after-resumes-another-view-on-the-search-path`, `subscription-resumes-on-a-namesake-in-the-search-path`, `after-resumes-under-a-function-that-was-made-again`,
`subscription-resumes-over-a-function-that-was-made-again` and `event-stream-resumes-under-another-setting`. Found by models testing the refresh, clients and roles, and the journal's suspicions.

**How it showed.** A subscriber that followed the manual's rules kept rows that the view lacked, and had others -1 times.

**Cause.** The catalog remembered only which full names views had had. A frontier said nothing of the search path, functions, the role or settings.

**Fix.** Such a subscription has a digest of those in its frontiers, and only an equal one resumes them. [The design](../viewpoints.md) has the options and the cost.

**Test.** `ResumingSimulationTest.aResumedCopyIsTheViewOrIsRefused`: ten kinds of subscriber under random DDL and settings. Each must equal a `SELECT`, and must resume if nothing but rows changed.
