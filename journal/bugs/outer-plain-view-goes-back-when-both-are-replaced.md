# A name went back when it changed twice while a source was away

Scripts: `wrong/outer-plain-view-goes-back-when-both-are-replaced` and `wrong/name-goes-back-when-a-view-that-never-filled-is-swapped`. Found by a model testing names.

**How it showed.** An inner plain view was pointed at a view that stood still, and the outer one's readers rightly waited. Once the outer one was pointed there too, they got older rows.

**Cause.** A name that reads no new source waits only for what it waited for before. That was taken from its own record alone.

**Fix.** It is taken from everything that the name was made of, and from those views' switches. Looking for the same mistake showed a second case: a view that was dropped, made again over more sources, and swapped before its first fill.
Only the store knows how far such a name had come, so it waits for the sources' heads.

**Test.** `RenamingSimulationTest.aSecondChangeDoesNotEndTheWaitForAViewThatStandsStill`. It failed without the fix. Its first case for switches never got that far, since a draft isn't filled while its source is away. It takes a migration, which switches at once.

**Cost.** After a swap, a name whose view had ever been dropped and made again waits while one of its sources is away.
