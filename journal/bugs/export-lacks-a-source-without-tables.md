# An export lacks a source that has no table

Script: `promise/export-leaves-out-a-source-that-has-only-views`. A model testing the operator's tools found it.

**How it showed.** Loading the export gave `3F000` for the views and grants of a built-in source that had no table.

**Cause and fix.** The export made only sources with tables. It now makes each that any of its statements names. Making all would start five nodes for a source that nobody uses, or fail where no agent runs.

**Test.** `StoredQueriesTest.anExportMakesASourceWithoutTablesIfItNamesIt`.
