# A strict function of a subquery is an internal error under `CASE`

Open. Script: `sql/strict-function-of-a-subquery-under-case-is-an-internal-error.py`. **Found by** a model testing the fixes of functions.

**How it showed.** The query gave `XX000`, with "columns are still free" in the log. 0.4.0 has it too.

**Cause.** Not confirmed. The script's docstring has a guess.

No fix has been tried.
