# A dependent passed to the new view in an identical swap

Script: `wrong/dependent-passes-to-the-new-view-in-an-identical-swap`. Found by a model testing the refresh.

**How it showed.** Both views were kept, and the new one was replaced later. The old one's dependent showed the new rows.

**Cause.** The two views traded places for good, on the guess that the old one would be dropped.

**Fix.** They trade back before any statement that could tell them apart ([design](../open-trades.md)).

**Test.** `SwapsSimulationTest`, which compares each view's rows, grants and inputs with PostgreSQL's after every step.

**Cost.** The name's subscribers get `72000` when that happens.
