# A rollback undid `freshet.wait_for`, and a dropped source's position outlasted it

**How it showed.** A model testing the clients and connectors called `wait_for` in a block that it rolled back, and then read a lagging view without the record. It also found that a session which had once waited could read nothing of a source that was made again under the same name.

**Cause.** `wait_for` was a `SET` of `freshet.min_frontier`, which is part of a transaction, and knows sources by their names.

**Fix.** The session keeps what it has waited for by the source's id, outside its settings. A reset of the setting clears it.

**Test.** `SettingsTest.anAwaitedPositionOutlastsARollbackButNotItsSourceOrAReset`, [`rollback-forgets-wait-for`](../../testing/bugs/wrong/rollback-forgets-wait-for.py) and [`pooled-session-waits-for-a-position-of-a-dropped-source`](../../testing/bugs/hang/pooled-session-waits-for-a-position-of-a-dropped-source.py).

**Cost.** None.
