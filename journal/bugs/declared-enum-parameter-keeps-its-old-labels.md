# A parameter declared as an enum keeps its old labels

Found by a tester.

**How it showed.** After PostgreSQL adds or renames labels, a prepared statement whose declared enum parameter meets no column answers by the labels of its Parse: `enum_range($1)` lacks one, and `$1 < $2` can be reversed.

**Cause.** `Preparer.current` declared the enum again only if planning failed.

**Fix.** `DeclaredEnums` looks each declared enum up before the plan, once for each catalog. It goes by the labels' ids, so it also follows a renamed type, and after a `RESYNC` by its name in its own source.
If no column has the enum any more, the statement gives `0A000`. If the newer enum doesn't plan and a column still has the declared one, that is kept: an OID stands for every source's enum of its name.

**Rejected.** Looking it up by OID each time, which was the first idea: a statement about one source's enum would then take the labels of another's namesake.
The first version also matched the old and the new parameter by ids. The test showed that this fails after the type is renamed, since two sources' enums that look the same share a plan, ids and all.
The second looked for the name in every source. The test showed that an enum whose last column was dropped then took another source's labels.

**Test.** `PostgresMigrationsTest.aDeclaredEnumThatMeetsNoColumnTakesTheLabelsOfItsOwnSource`, seen failing without the fix, and `testing/bugs/wrong/declared-enum-parameter-keeps-its-old-labels.py`.

**Cost.** A search of the followed columns for each declared enum, once for each session and catalog. It was not timed. PostgreSQL goes on with an enum that has lost its last column, and Freshet now refuses it.
Where two sources have different enums of one name, a parameter that is declared by OID and meets no column is still the first one's.
