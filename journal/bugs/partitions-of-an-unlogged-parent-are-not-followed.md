# The partitions of an unlogged parent

**How it showed.** On PostgreSQL 17 their writes never came, while the source said `streaming`.

**Cause.** With `publish_via_partition_root` the server sends changes under the topmost ancestor's name, logged or not. Freshet took an unlogged one to be outside the publication.

**Fix.** Being named by the publication and being logged are judged apart. If such a parent also has an unlogged partition, the whole table is left out, with the reason.

**Test.** `FamiliesTest`, since PostgreSQL 18 has no such parents.

**Cost.** None.
