# A parameter declared as an enum keeps its old labels

Open. Found by a tester.

**How it showed.** After PostgreSQL adds or renames labels, a prepared statement whose declared enum parameter meets no column answers by the labels of its Parse: `enum_range($1)` lacks one, and `$1 < $2` can be reversed.

**Cause.** `Preparer.current` declares the enum again only if planning fails. The code reads that way, but no experiment has confirmed it.

**Fix.** None was attempted: the session ran out of time. An untried idea: Look the declared enums up before each plan, not only after a failure.

**Test.** `bugs/wrong/declared-enum-parameter-keeps-its-old-labels.py`, listed in `bugs/open.txt`.

**Cost.** None yet.
