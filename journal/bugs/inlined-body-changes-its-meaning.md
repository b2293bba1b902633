# A plain view or function meant something else than in PostgreSQL

Found by a model testing SQL beside PostgreSQL. The scripts are in `testing/bugs/sql`, and [the design](../inlining.md) has its own page.

| Script | Cause | Fix |
| --- | --- | --- |
| `definition-over-a-sorted-view-loses-its-order` | A stored query's input was rebuilt without its order | It keeps the order |
| `function-result-has-its-bodys-collation` | The body's values were only cast | Parameters and the result take the call's collation |
| `inlined-function-changes-what-is-grouped` | Grouping saw the body, and not the call | `WrittenCalls` |
| `parameter-hides-a-tables-row` | Parameters were outer columns, which come before whole rows | They come last |
| `function-of-one-column-gives-json-objects` | One column was taken for a row of one field | It is a bare value |
| `plain-view-of-labels-ignores-the-databases-collation` | A view was bound once, alone | One that reads no source is bound beside its reader's databases. So is a parameter's default |
| `plain-view-reads-a-setting-that-its-case-skips` | Under a view that hides rows, every call's error came at once, lest it tell of them | The view's own calls wait for a row, if its owner owns every plain view below it |
| `function-that-returns-a-tables-rows-is-called-invalid` | Row types and `%TYPE` were unknown, and the last rule for overloads was missing | The first two give `0A000`, and the rule is there |

Also mended, from that model's leads: a `LIMIT` ends a recursion behind a plain view, a replacement may not rename a parameter, and options that contradict each other are refused.

**What the fix broke.** A model testing the fix found these, which 0.4.0 had right:

| Script | Cause, now removed |
| --- | --- |
| `crash/function-under-case-in-a-grouped-view-ends-the-workers` | A condition was copied into a subquery's guard with the binder's marks on it |
| `wrong/function-loses-its-databases-collation-beside-a-built-in-table` | A result lost its database's default too, and not only a column's own collation |
| `promise/raise-fails-views-that-call-functions` | A stored query could no longer write a key as its function's body. A conflict of collations was passed to the parameters. A constant body was not seen to be constant |
| `promise/export-before-the-raise-lacks-views-over-a-recursion` | At version 5 the export's check compared a plan without an order to one with it |
| `sql/corners-of-functions-that-the-last-release-had-right` | Its docstring has the five causes |

**Test.** `inlining.sql` in `DefinitionsTest`, `FollowedMeaningsTest.aPlainViewOfLiteralsAndADefaultFollowTheDatabaseBesideThem`, and the wrapped cases of `DifferentialTest`.
`wrong/upgrade-keeps-a-wrong-meaning-of-plain-views-and-functions` upgrades such views from 0.4.0.

**Cost.** Those views are filled again at the upgrade. A new query with an ungrouped argument that the body ignores gets `42803`, as in PostgreSQL. A stored one is still planned.
