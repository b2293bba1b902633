# A plain view's error quoted a value of a row that it hides

**How it showed.** The guide says that an error tells nothing of hidden rows, and the reference said that it can quote a value. A model fixing live queries tried ten shapes of view, each over a table and over a view.
Eight gave nothing away. A fallible condition by itself, or beside a subquery of entitlements, gave `invalid input syntax for type integer: "secret"`.

**Cause.** A reader's conditions are kept behind the view's, but the view's own run in any order. Only a materialized view's errors were concealed.

**Fix.** If a statement reads a view or function whose inputs its role may not read, a data error of its rows keeps its code and loses its text (`Discretion`). That is decided only once there is an error.

**Tried.** Ordering the view's conditions would mend the subquery's case, but not a condition that stands alone. Wrapping the view's expressions would spare the reader's own errors, but plans are shared between roles, so the owner would lose the text too. Neither was built.

**Left.** The error's code still shows that some row is bad. Leaks by timing have not been looked for.

**Test.** `HiddenRowsSimulationTest.anErrorQuotesAValueOnlyToThoseWhoMayReadIt`, and [`plain-views-error-quotes-a-hidden-value`](../../testing/bugs/security/plain-views-error-quotes-a-hidden-value.py).

**Cost.** Such a role gets the same bare error when its own expression fails on a row that it may see.
