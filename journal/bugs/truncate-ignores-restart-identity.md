# `TRUNCATE` ignored `RESTART IDENTITY`

Script: `sql/truncate-ignores-restart-identity`. Found by a model testing writes.

**How it showed.** The next row got 4, and not 1.

**Cause.** The parser skipped the clause, which had meant nothing before there were serial keys.

**Fix.** It [sets the number back with the commit](../serial-numbers.md), and a rollback to a savepoint undoes that. As in PostgreSQL it takes the table's owner.

**The rest of the grammar.** I read the parsers of writes and table DDL for other words that are skipped. `CREATE INDEX ... INCLUDE` took columns that don't exist, and now gives `42703`. `ONLY` and `TRUNCATE ... CASCADE` can change nothing, with no
inheritance or foreign keys, nor can `CONCURRENTLY`. The name of a `NOT NULL` constraint is not kept, so the catalogs don't show it.

**Tests.** Three in `SerialKeysSimulationTest`. **Cost.** A new field of writes and of receipts, so it is refused until the cluster's version is 6.
