# A quoted body misses a column that was added later

Open. Script: `sql/quoted-body-misses-a-column-that-was-added-later.sql`. **Found by** a model testing SQL beside PostgreSQL.

**How it showed.** After `ADD COLUMN`, a function whose body is a string gave rows without that column.

**Cause.** The body is bound through its stored references, so that the materialized views over it keep their meaning. PostgreSQL parses it at each call.

No fix has been tried.

**An attempt at the later columns was not kept.** It had a quoted body see its tables' new columns, and planned materialized views again. A model testing it found a view that kept a column which its function no longer saw,
after that column was renamed in PostgreSQL: columns were compared by place, and not by name. Dropping such a column also gave `2BP01`.
