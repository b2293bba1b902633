# A query string conflicted while replicas lagged

Script: `promise/query-string-conflicts-while-replicas-lag`. [An earlier fix](transactions-that-insist.md) accepted it, and a model reading the journal listed it.

**How it showed.** A string that joined a busy row with another source got `40001`, once that source's replicas had lagged for 20 of its tries.

**Cause.** A try that waits for a replica lets other writers go ahead, so it conflicts. It counted against the limit that ends conflicts which no try can mend.

**Fix.** Such a try doesn't count until `statement_timeout` has passed. No attempt failed.

**Test.** `MixedReadsSimulationTest.aQueryStringOutlastsTheLagOfAnotherSourcesReplicas`.

**Cost.** With no timeout, the string waits for as long as the lag lasts, as a lone statement does.
