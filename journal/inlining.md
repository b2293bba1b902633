# A boundary around plain views and functions

0.4.0 put a body in the place of its use, and forgot that there had been a call. PostgreSQL settles collations, grouping and names from the call as it
is written, and inlines only afterwards. A model testing SQL beside PostgreSQL found [nine ways](bugs/inlined-body-changes-its-meaning.md) in which that shows.

| Option | Outcome |
| --- | --- |
| Call functions at run time | No. A body that reads a table must become a join to be kept fresh |
| Bind a body over placeholders, and substitute after grouping | Not tried. Its subqueries are correlated with their arguments as they are bound, so each would have to be rewritten |
| **Keep the call beside its body until the plan is made** | Taken (`WrittenCalls`). Grouping matches calls and their arguments, and binds a body again over the keys |

A result takes its arguments' collation. A function's parameters are a scope of their own, which is searched last. `FunctionChoice` alone decides
which function a name means, and [effects](effects.md) are noted while binding.

All of it applies from cluster version 6. The raise plans each stored view again, and replaces those whose plans differ.

**The generated test.** `DifferentialTest` runs each case a second time, with columns wrapped in functions, and relations and sorted queries in
plain views and set-returning functions. It replaces some of those by themselves before it compares. It found that a key of `GROUP BY` with a
subquery in it was refused under `CASE`, since the subquery gets a guard there. Keys are now matched without their guards.
Of 2,500 further seeds, 2,386 agreed in 74,762 checks, none failed, and the rest were skipped.

**Cost.** A body is bound twice if its arguments are grouping expressions, and so is a plain view of literals beside a followed table. Nothing was timed.
