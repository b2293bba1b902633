# A quoted body misses a column that was added later

Open. Script: `sql/quoted-body-misses-a-column-that-was-added-later.sql`. **Found by** a model testing SQL beside PostgreSQL.

**How it showed.** After `ADD COLUMN`, a function whose body is a string gave rows without that column.

**Cause.** The body is bound through its stored references, so that the materialized views over it keep their meaning. PostgreSQL parses it at each call.

No fix has been tried.
