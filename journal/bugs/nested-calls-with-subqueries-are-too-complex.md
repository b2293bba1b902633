# Nested calls with subqueries are too complex

**Open. Found by** `DifferentialTest`, with `-Ddifferential.first=91000000 -Ddifferential.cases=8000`. No answer was wrong.

| Views | Agreed | Checks | Skipped | Failed |
| --- | --- | --- | --- | --- |
| As generated | 7,965 | 250,987 | 35 | 0 |
| Over plain views and functions | 7,577 | 239,410 | 421 | 2 |

**How it showed.** Seeds 91,004,964 and 91,007,910 gave `54001`, for the stated limit on a plan's operators. PostgreSQL accepts both.
Of the skipped cases, 276 were syntax errors in PostgreSQL, so `Wrappers` writes some invalid text.

**Cause.** Not confirmed. A `Domain` holds a copy of the outer query, with its earlier subqueries if it reads one, so such a plan can multiply with each call. No fix was tried, and it has no script.
