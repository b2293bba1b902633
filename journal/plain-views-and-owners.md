# Plain views, functions and owners

**Problem.** One definition should show each tenant its own rows, and a team should deploy without a superuser. Neither may open a way to rows that a role can't read.

**Store a plan, or the text.** A plan would have to be rebuilt at every change of its inputs, on capture nodes that know no session functions. The text is stored, with what each name meant, and bound in each
statement. A statement's plan is cached, so that costs only its first run.

**Bind it in the reader's context, or its own.** Its own, and its plan becomes a leaf. That gives it its owner's rights, its own enum labels and the zone of its literals for nothing.
A function's arguments are the caller's expressions, so its body is bound in the caller's context.

**Barriers.** PostgreSQL makes a view a barrier only on request. Here every one is, since the default must be safe. The fence is an operator, which would take a point read off the short path, and can't be subscribed to.
So a query that only filters and projects is flattened, with whatever can fail inside a `CASE` on the view's own filter. `AND` isn't enough: a filter that is NULL doesn't hide its neighbour's error.

Reading the code found three more ways to learn of hidden rows, all closed:

- Conditions passed a fence if their *columns* couldn't fail. `secret <> 5 OR 1 / $1 = 1` fails only if such a row exists.
- A session function's error was put off until a row needed it, which tells the same.
- A materialized view's own error quotes any tenant's value.

**Owners.** PostgreSQL checks a materialized view's owner at `REFRESH`. Ours never stop refreshing, so a check at `CREATE` alone would let a role keep reading a table after a `REVOKE`.
Stopping the view would need a refill at the next `GRANT`. It runs on, and is withheld from readers while its owner may not read its inputs.

**Found before it landed**, by somebody else's comparison with PostgreSQL. A body after `RETURN` read its literals in each caller's zone, as only a body in a string should. A bare literal chose `float8` over `varchar`, and a built-in
function won over a closer one of the user's, so both now go by one measure of fit. An export let a table's new column take a parameter's name.

**Measured** at `8946822f`, as medians of one run through psycopg on a busy 32-core machine, over a view of 200,000 rows and 1,000 tenants.

| | Directly | Through a plain view |
| --- | --- | --- |
| One row by its key | 0.91 ms | 1.00 ms |
| A tenant's 200 rows | 1.27 ms | 1.26 ms |
| One row, where the plain view joins a second view to find the tenant | | 6.2 ms |

A swap of two such views took 9 ms, and 25 ms beside 2,000 others. Exporting those took 45 ms.

## Renamed labels

A literal in a function or a plain view took whichever value had its name after PostgreSQL renamed an enum's labels. They now
keep the labels' ids, and carry them over at a `RESYNC`. The new test then failed in one run of two, which showed a wider bug:
a `RESYNC` while the renamed table was still being copied planned a frozen view from its old names, so an ordinary
materialized view took the other value. It is now planned from its draft, and a plain view knows a label under the ids of
both. A loop of renamings and resyncs went wrong in 2 rounds of 13 before, and in none of 18 after.

That test met its race by chance. `FrozenNamesTest` locks a second table that every view joins, so the views stay frozen while
labels and columns are renamed and the source is resynced. Renamed columns were right already.

It showed another bug. A frozen view keeps its old labels, and a new definition over it was bound to those: a materialized view was refused, and
a plain view or a function meant the renamed value for good. Binding to the draft instead would give a view an input that has no rows yet.
So such a statement waits for the switch, and is bound again.
