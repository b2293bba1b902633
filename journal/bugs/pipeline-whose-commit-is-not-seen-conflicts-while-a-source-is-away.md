# A pipeline whose COMMIT is not seen conflicts while a source is away

Found by a tester.

**How it showed.** A pipeline of BEGIN, writes and COMMIT gives 40001 while a joined source is away, if a comment precedes the COMMIT or the pipeline is long.

**Cause.** `Rerun.isCommitAhead` matched the first word of a text, and saw only what the inbox had read, which stops at 2 MB.

**Fix.** The lexer finds the first word. And a pipeline also waits for the source if neither a Sync nor a Flush has been read after the failed message, since its COMMIT may be out of sight.
That only decides whether to wait before a rerun, so it changes nothing that is read or committed.

**Rejected.** Waiting only when the inbox is full: a slow network hides the COMMIT just as well.

**Test.** `ReadsAtThePrimarySimulationTest.soDoesAPipelineWhoseCommitIsHardToSee`, seen failing without the fix, the test after it, and `testing/bugs/promise/pipeline-whose-commit-is-not-seen-conflicts-while-a-source-is-away.py`.

**Cost.** A long pipeline that turns out to leave its block open also waits, and gives `57P03` after 5 s in place of `40001` at once.
