# Switching a view and its dependents at one moment

A replaced view and the views above it may live on different shards, and be computed by different runs. Gateways hear of
the catalog at different times. Yet no client may see the old definition after any client has seen the new one.

These designs were compared on paper, and only the last was built.

| Design | Why not |
| --- | --- |
| Keep the view's id, and let a new run take its lease | Each shard switches at its own moment, so one transaction can see a new view under an old dependent. Columns can't change. |
| Switch the names in the catalog, and nothing else | A gateway with a stale catalog shows the old definition after another has shown the new, and its frontier may be behind. |
| Announce a moment in the future to the shards | A shard that hears late has already passed it. Safety would rest on a clock. |
| Carry the switch in the schedule | Every step of every view would depend on each shard having the latest catalog. |
| **Close, then switch** | The stores first stop showing the old definitions. Only when all have said so is the switch logged, and the log's last moment is the dividing line. |

The price is that reads of these views wait between the two steps, and longer if the controller or a shard fails just then.

## Why old definitions go on running

The first plan dropped them at the switch. A read-only transaction that had read the old view would then get `40001` on its
dependent, and a subscriber that reconnected during the switch would get `72000`. Keeping them for 30 s serves both. It also
gave one path for every subscriber, whether connected, behind or resuming: take the old rows as of its own frontier, and send
the new rows less those.

## Dependents are rewritten, not bound again

Binding a dependent's text again would let `SELECT *` gain columns, and a column added to a table make a name ambiguous. So
its plan gets a projection over the new definition, by name. That is sound only if the plan never relied on a column of a
view being `NOT NULL`, so views no longer claim it. `NOT IN` over a view pays for that with its tests for NULLs.

## What the simulation found

A transaction whose old definition had been forgotten, because a column that it read was dropped, got `42P01` instead of
`40001`. Following that showed a worse case: the controller sent its catalog's version with a moment only while something
was retired, so a stale gateway could have read an old definition after the switch. It now always sends it.
