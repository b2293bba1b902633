# After a restore beside a dump, a cast meant another label

**Found by** a model testing the operator's tools (`wrong/restore-onto-a-dump-gives-a-cast-another-label`). A reading found the same for `RESYNC`.

**How it showed.** A view compared two constants of an enum. One label had been renamed, and a new one had taken its name. After a restore beside a dump, the view's answer was the opposite.

**Cause.** A view is renewed when an enum that it casts to changes, but nothing was logged if its plan came out the same. So it kept its labels' old names, and in another database those are all that there is.

**Fix.** The renewal is always logged. If the plan is the same, the view only takes the new references, and keeps its rows. And a `RESYNC` in the same database [no longer gives labels other ids](another-database-passes-grants-to-namesakes.md).

**A failed attempt.** At first I only had the renewal logged. The unit test passed, since it looked at what was asked for, and the script didn't: the catalog ends a request at once if its plan is the same.

**Test.** `EarlierIdentitiesTest.aViewNotesTheNewNameOfALabelThatItOnlyCasts`.

**Cost.** One change of the catalog for each change of such an enum.
