# A catalog of entries, checked once

**Problem.** About 33 earlier bugs came from comparing catalogs by name. Each got a guard: four `Require` changes, `Preconditions`, `LostRaces`, and three
catalogs in a transaction's `Snapshot`. The log held changes, which every voter and gateway checked again, so each new rule also needed a case that kept
the old one for replay. Schemas, renaming and sinks would have multiplied both.

**Chosen** (`75585653`). The leader checks a change, and logs the entries that differ. The binder records what it looks up as premises, so a new statement is guarded without writing a guard.

| Option | Why not |
| --- | --- |
| Commit only if the whole catalog is unchanged | Every switch and renewal changes it, so no block of DDL would commit on a busy cluster. |
| Require the version of every input | A new view would conflict with `ADD COLUMN`, and with a replacement of its input, which both succeed today. An input's name and the columns that are used are all that it reads. |
| A view's version is its definition's id | That was the bug `migration-conflicts-with-the-renewal-that-it-set-off`: planning a view again gives a new id. The version now rises only when another statement's query takes over. |
| Check several changes ahead, against a speculative catalog | A change can still turn out to be a repeat, or barred, when it is applied, and all that was built on it must then be redone. Changes take turns instead. Requests that change nothing don't hold the turn. |
| Write every changed definition in full | A switch would log each plan twice while readers wait. A delta names a definition that only moves to another stage. |
| A frozen copy of the old rules, for old logs | About 900 lines, nearly all the same as today's. Old commands go through the leader's own function instead, so three small cases for releases 0.1.0 and 0.2.0 remain in it. No new one is needed. |

**Wrong guesses.** Turning a cascade's `2BP01` into `40001` everywhere broke migrations that drop what only a replaced definition reads: the gateway looks for that very code
to decide on making the views again. A transaction that binds DDL to its moment's older definitions must see an older version too, or its cascade drops a view that no longer depends on the table.
The first version also forgot that a restore may pass the catalog's limit. Existing tests caught all three.

**Cost.** A request and its draft are both logged, so one transaction can replace about 32 MiB of definitions, where it was 48.
The leader now copies the catalog, compares it and builds it again, so DDL on a big catalog is slower. These are medians of one run each, through psycopg on a busy 32-core machine.

| | `24e90e26` | `8946822f` |
| --- | --- | --- |
| `CREATE ROLE`, with 3 views | 6.6 ms | 4.8 ms |
| The same with 2,000 | 11.3 ms | 17.5 ms |
| Making those, 100 to a transaction | 7.2 s | 5.8 s |

The floor is one synced round of the controller's log, whatever the size. Persistent maps would reach it, and were not tried: DDL is on no hot path.

**Not done.** `Rebinding` still rewrites the plans of a replaced view's dependents on the leader, beside `Replanner`, which binds texts on gateways and capture nodes. One place would mean
either the binder on the leader's loop, at milliseconds for each view, or a conflict for every view that is made during a replacement. `ReadNames` stays for reads at a primary, which have no moment.
