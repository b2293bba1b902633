# The system catalogs are complete, and computed from one image

**Problem.** The catalogs held the relations and columns that psql and JDBC had been seen to read. Other tools failed, as asyncpg, SQLAlchemy, pandas, TypeORM, Flyway, pg_dump and dbt did.

| Option | Why not |
| --- | --- |
| Add what each tool reads | The next tool, or the next version, reads something else. |
| Recognize tools' queries and answer them by hand | The same, and answers could disagree with each other. |
| Run PostgreSQL beside each gateway and mirror definitions into it | A second process and a second truth, with its own rights to keep in step. |
| Write `information_schema` in SQL over `pg_catalog` | PostgreSQL's texts are not ours to copy, and each read would be a join of several whole catalogs. |

**Chosen.** `scripts/postgres-objects.sql` reads names, types and OIDs from a running PostgreSQL 18 into `postgres-objects.tsv`. So every relation exists with every column, and is empty
unless a listing fills it. An `Image` is what one role sees of one catalog, and both the listings and the functions read it.

## Functions of a row

`pg_get_viewdef(c.oid)` and `format_type(...)` take a value from each row, but expressions know nothing of catalogs.

| Option | Result |
| --- | --- |
| Pass all answers as an array parameter | It was the first design. It computes every view's text to show one, and can't serve a function of two free arguments. |
| Rewrite each call as a join with a listing | A call under `CASE` or in a correlated subquery needs its own decorrelation, and errors lose their order. |
| The statement carries a handle to its image | Chosen. `HostedCalls` looks the handle up on the gateway, so such a statement is never sent to a replica. |

A `regclass` value carries its name beside its number. Printing it needs no catalog, so it passes through arrays, `format` and JSON like any other type.

## OIDs

A counter in the catalog would give OIDs that never collide, but every stored format before 5 would need numbers made up on opening, and a transaction's own objects would have none until
its commit. OIDs are derived from ids instead, and a collision takes the next free number.

## Speed

Milliseconds for a whole run of the program, with plain views of six columns. Each is one run, on a 32-core machine with a load of over 100.

| | 600 views | 6,000 |
| --- | --- | --- |
| psql `\d+` of one view | 103 to 239 | 172 to 808 |
| psql `\dv+` | 58 to 187 | 134 to 340 |
| all of `information_schema.columns` | 120 to 148 | 703 to 784 |
| one view's rows of it | 32 to 38 | 66 to 74 |
| SQLAlchemy reflects all | 626 | 4,705 |
| `pg_dump --schema-only` | 3,870 | 20,408 |

The first statement after any DDL builds the image again, which gives the higher figures.

## Sessions and advisory locks

`pg_stat_activity` asks every gateway when it is read. Reporting each statement to the controller would cost every statement something.

Flyway and Prisma take advisory locks. A lock in the controller's log needs a timeout to free it when a gateway dies, and a timeout can give a lock to two sessions. So a lock
lives with its session, and taking one asks every other gateway. The price is `57P03` while one is out of reach.

`pg_terminate_backend(pid)` must act once for each row that reaches it, and for no other. The statement runs, stops at the first call that has no answer yet, makes it, and runs again.
That is n runs for n calls, which is slow for thousands.

## Rebuilding with dbt

dbt makes `x__dbt_tmp`, swaps the names, and drops the old view with `CASCADE`. With PostgreSQL's rules that drops every dependent, so one `dbt run` refills a whole project.

| Option | Why not |
| --- | --- |
| Let dependents follow the name | It changes what `RENAME` means for those who swap by hand. |
| Ship an adapter that sends `CREATE OR REPLACE` | Users would have to install it, and other tools swap in the same way. |

`Twins` lets the old view keep the name if the new one computes the same. The first version compared plans. But sizes choose the order of joins, so it now compares the text and what its names meant.

**A wrong guess.** A script of dbt's statements passed, and dbt itself failed. It works out from `pg_depend` what a `CASCADE` drops, and then makes those views without looking. So a view got `42P07`,
and a changed materialized view, made with `IF NOT EXISTS`, silently kept its old query. Hiding the dependencies would fail when a model has changed. Now the catalog notes what PostgreSQL would have dropped, and `SparedView` lets it give way.

## knex, which came [later](migration-records.md)

knex records a migration in the migration's own transaction, so the catalog and a source would have to commit as one. That takes a prepared change in the catalog, which the source's commit decides,
and which every other DDL, switch and backup must respect. Committing one after the other could record a migration that never ran.

**Tests.** `ToolsTest` compares real programs' results with PostgreSQL's. `ActivityTest`, and `StaleCatalogSimulationTest` for locks with a gateway cut off.
