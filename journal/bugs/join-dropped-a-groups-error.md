# A join dropped a group's error

**Found by** a model comparing 59 views with PostgreSQL.

**How it showed.** A `WITH` query divided by zero in a group that a join then dropped. PostgreSQL fails under every plan, and Freshet gave the other groups' rows.

**Cause.** [An error is a value](../errors-as-values.md), which is raised only when it is used.

**Fix.** From cluster version 8, a grouped `WITH` query that PostgreSQL stores raises the errors of its results at once. That is one which is `MATERIALIZED`, or read twice.

**Left.** A plain subquery (`sql/join-drops-the-error-of-a-subquerys-group`). PostgreSQL moves conditions on its keys inside it, also through equalities, and leaves out the results that nobody reads. To raise without doing just the same would fail views that PostgreSQL answers, which is worse than right rows in place of an error.
It was weighed on paper only. The same holds for an error in an aggregate's argument. And a one-off query, unlike a view, still moves a plain condition on the key into the `WITH` query, as a test of this fix showed.

**Tests.** Five lines of `answers.sql`, and `sql/join-drops-a-groups-error`.

**Cost.** Such a view is replaced at the raise, and fails from then on where PostgreSQL does.
