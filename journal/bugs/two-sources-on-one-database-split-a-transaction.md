# Two sources of one database

**How it showed.** A view over both now and then had half of a transaction.

**Cause.** Their first readings are of one log, at different instants. A commit between the two that had not ended by round two spoiled neither.

**Fix.** A probe also sends the furthest first reading of any other source of its database. Any commit up to there spoils its own reading, ended or not. So each accepted cut holds the same transactions as the furthest.

**Test.** `ReadingsSimulationTest.noMomentHasATransactionInOneSourceAndNotInTheOther`.

**Cost.** Moments of both such sources are a little rarer. Not measured.
