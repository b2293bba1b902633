# A repeated cascade succeeds while a sink's commit is on its way

Open. A model testing the sinks' fixes found it.

**How it shows.** `DROP MATERIALIZED VIEW IF EXISTS ... CASCADE` gives `40003` for a sink, and succeeds when it is repeated. The target then gets a row. So it does after a `DROP SINK` of a name that has been reused.

**Cause.** `ObjectBinder.unfinishedDropsOf` finds an unfinished run only by its sink's name, and only while no sink has that name.
In `another-roles-sink-ends-a-doubt-without-fencing-the-commit`, a new sink's claim ends the doubt, though another role has its own table of progress and so fences nothing.

**Tried.** Nothing yet.

**Test.** The script of this name.
