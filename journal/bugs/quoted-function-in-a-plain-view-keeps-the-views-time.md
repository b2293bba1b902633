# A quoted function kept the time and zone of the view that called it

**Found by** a model testing SQL beside PostgreSQL.

**How it showed.** A function whose quoted body compared with `'2026-01-02'` counted from midnight in Tokyo when it was called directly, and from midnight
in UTC through a plain view. Its `'now'` never moved there, nor in a materialized view.

**Cause.** A quoted body was bound with whatever its caller had set up for its own literals, and a view fixes those.

**Fix.** Every body sets the zone, time and enum labels of its literals. A quoted one gets the zone that the statement computes in and the clock, as in
PostgreSQL, which parses it at each call. In a materialized view its `'now'` is therefore `now()`, and moves. It also gets the labels that it was
written for, as an unquoted one always did: before, it took those of the view around it, so that a view could differ from its own query after two renamings.

**Considered.** Keeping `'now'` fixed in materialized views would have changed no stored view. But such a view then differs from its own query, and
planning it again for any reason could have moved the time.

**Test.** `EffectsTest`, and lines of `definitions.sql`.

**Cost.** A materialized view over such a function is computed again at the raise to version 6, and from then on as time passes.
