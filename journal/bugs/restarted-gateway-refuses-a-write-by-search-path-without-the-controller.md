# A restarted gateway refuses a write by the search path without the controller

Open. A model testing the fixes of names found it.

**How it shows.** With `search_path = public, a`, an insert into `t` gives `57P03`, though `t` has never had a namesake. That breaks P89.

**Cause.** The fix for a table that a namesake hides. Such a gateway can't tell whether an earlier schema has got one (`NameSearch.hideableIn`).

**Tried.** Nothing. The fix stays, since its bug was a wrong answer.

**Test.** The script of this name.
