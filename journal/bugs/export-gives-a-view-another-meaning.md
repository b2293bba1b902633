# An export gave a view another meaning

**Found by** a model testing the operator's tools, in five scripts and some leads. A model reading the manual found the last row.

| After | The exported view |
| --- | --- |
| A column that it never needed was dropped | Read the next column, if it named columns by position (`export-after-a-dropped-column-reads-another`) |
| Its function was overloaded | Called the other one (`export-binds-a-view-to-a-later-overload`) |
| PostgreSQL renamed a label or an enum | Picked other rows, or was refused (`export-keeps-a-renamed-enum-label`) |
| Its function was renamed | Sorted by a column of the old name (`export-of-a-renamed-function-changes-a-views-order`) |
| Its table gained a column | Was refused if it grouped by the key (`export-of-a-view-grouped-by-a-key-is-refused`), and gave `json_agg` of a `SELECT *` the new column |
| A column was renamed upstream | Gave `to_json(row)` the old key |
| A table in an unread `WITH` was dropped, or a replacement removed a commented column | Was refused |
| A day had passed | Took another `'today'` |

**Cause.** The export patched the stored text by guesswork.

**Fix.** [A new design](../export.md), whose page also has the failed attempts. By reading, it also wrote a `bpchar` without a length as `character`, which has one of 1. That is mended too.

**Test.** `ExportTest`, `FollowedMeaningsTest` and `StoredQueriesTest`. The five scripts failed before. The tests use the new interface, so they were not run without it.

**Cost.** See the design.
