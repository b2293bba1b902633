# An export after an identical swap moved the old view's dependents

**How it showed.** A model testing the operator's tools swapped a view for one with the same query. In the export, the old view's dependent read the new one.

**Cause.** Only `freshet.definitions` undid the open trades first. The command did not.

**Fix.** `Export.of` does it, for every caller. **Test.** The script. **Cost.** None.
