# Text from JSON lost its collation in a join of two databases

**How it showed.** `upper(a.doc ->> 'name')` gave `éMILE` once the view also read a database with another default collation (`join-of-two-databases-changes-upper-case`).
Both databases give `ÉMILE`.

**Cause.** A statement had one default, for all text that comes from no column of text, and it was `C` when its databases disagreed. Enums, `json` and numbers cast to text had the same fault.

**Options.**

| | |
| --- | --- |
| Refuse such text whenever the databases disagree | Right, but it refuses most real joins of two firms' databases. |
| Take the collation from `jsonb`'s type, which already has its database's | Mends the script, and leaves `json`, enums and `to_char` wrong. |
| Give every type a database | Changes every followed column's stored type. |
| Trace columns while binding | Chosen. Nothing is stored, and it costs nothing unless the databases disagree. |

**Fix.** `ColumnIds` knows the default of the databases that each column is made from, through subqueries, groups and set-returning functions. Text takes that. Text with no known origin,
such as a literal, gets what all the defaults agree on, at a strength below any database's own. So a gap in the tracing gives a refusal, or `C` if one of the sources
has that, and never an answer that no database would give.

**A wrong guess.** I took `C` for harmless there, and left unions, windows, scalar subqueries and views untraced. But beside a built-in table an enum that had passed through one still gave `éMILE`
(`enum-and-json-lose-their-databases-collation`). They are all traced now, a view's columns through its plan (`ColumnSources`).

**A side effect.** A recursive query that starts from a literal now met its own step with another collation. Its step is bound again with the wider type.

**Test.** `FollowedBindingTest.textKeepsTheDefaultOfItsOwnDatabase`, and the script.

**Cost.** Answers change, so the dialect is 4 and stored views are planned again. Sorting text that is made from two databases with different orders is refused, where it was in `C`.
