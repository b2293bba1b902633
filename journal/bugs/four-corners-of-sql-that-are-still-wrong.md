# Four corners of SQL that are still wrong

Open. The scripts are in `sql/`.

| script | found by | how it shows | tried |
| --- | --- | --- | --- |
| `stable-function-hides-a-volatile-one-from-its-write` | a model testing the core | One number is stored three times. `OwnRows` doesn't look inside a stable function in `FROM`. | Refusing it passed its test. |
| `rollup-over-a-call-that-ignores-its-argument` | models testing the binder and the core | Subtotals differ from PostgreSQL's. | A fix for `pg_typeof` passed its test. |
| `role-or-schema-in-a-views-literal-passes-to-a-namesake` | a model reading the binder | The literal is looked up by name at each use. | Pinning schemas and arrays passed its test. Refusing `regrole`, as PostgreSQL does, made the export of such a view of 0.4.0 fail. |

None of those changes was kept. They were one commit with [another that gave a wrong row](quoted-body-misses-a-column-that-was-added-later.md), and were not tested apart from it.
