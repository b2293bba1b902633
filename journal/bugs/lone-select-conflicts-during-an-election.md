# A lone SELECT conflicted during an election

Script: `promise/lone-select-conflicts-during-an-election`. Found by a model testing rolling restarts, whose message was not kept. That this was its cause is inferred: one rolling restart of the unfixed code did not show it, nor did a pause of 1 s. One of 3 s does.

**How it showed.** A `SELECT` over two sources got `40001`.

**Cause.** A moment leaves out a source that has no primary. Only writes took another.

**Fix.** Any statement that stands alone takes moments for 5 s, and then gives `57P03`. No attempt failed.

**Test.** `ReadsAtThePrimarySimulationTest.aLoneSelectWaitsOutAnElectionButNotAnOutage`.

**Cost.** In an outage the error comes 5 s later, with another code.

**PostgreSQL sources** were left out at first, and still gave `40001` after their own 5 s. They now get the same wait and error, so 10 s in all, as a lone write has.
`PostgresChangesTest` and `PostgresLagTest` had each asked for that `40001`, against P19, and now ask for `57P03`.
