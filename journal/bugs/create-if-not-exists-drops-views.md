# `CREATE ... IF NOT EXISTS` dropped views after a swap

Scripts: `lost/create-if-not-exists-drops-views-after-a-swap` and `...-after-an-identical-swap`. Found by a model testing the refresh, and by one testing clients and roles.

**How it showed.** Some time after a view's input had been swapped for an identical one, a start-up script stated the view again. Its replacement and grants were undone, and the views over it dropped.

**Cause.** The swap marked each dependent as one that PostgreSQL would drop. Any drop of the twin counted as a cascade, and nothing ever cleared the mark.

**Fix.** Only a real `CASCADE` marks, and any statement that names the view or builds on it ends that. [The design](../open-trades.md) has the options and the cost.

**Test.** `SwapsSimulationTest`: random DDL beside PostgreSQL, and `aSparedViewThatIsUsedAgainNoLongerGivesWay`.
