# Altering a table without a position

Rewriting rows would stall a source for as long as a `TRUNCATE`. Fencing old plans at the source would stop the writes of a
gateway that is cut off from the controller, which must go on. So columns keep their places, as in PostgreSQL, and every
plan stays valid: a short row is padded, and the tail of a long one is kept.

The catalog and a source can't commit as one, so `NOT NULL` without a default is checked before the change, announced to
the source after it, and checked again. The planner doesn't rely on such a column, in case the gateway dies in between.
