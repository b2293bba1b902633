# A view over PostgreSQL changed its meaning, or kept an old one

**How it showed.** A tester who had not written the code found five, each with no fault:

- `state = 'paid'` selected another label once the view was planned again, with two sources of like schemas, or after a move to another server.
- A view that only names an enum kept its old labels, and one that sorts computed text kept the old database's collation.
- `WHERE id IS NOT NULL` gave no rows once that key column was dropped.

**Cause.** A label's OID was its identity across servers. A view was stale only if a column that it reads had another type. A column whose test had been
folded away counted as unused, and was bound as NULL when it was gone.

**Fix.** Labels get identities as tables do, by source and resync. `KnownEnums` carries a query's labels over to new identities by their last known names,
and keeps a reference for each enum in a cast. Views at any depth are planned again for another default collation or encoding. A table's column that is
gone stands in as a value that is never NULL, and fails whatever takes it.

**Failed attempts.** Types are equal whatever their labels' ids, so after a `RESYNC` of the same server the first version planned nothing again, and the next renaming
changed what a literal meant. Another tester found that. The test had missed it, since it changed the table's copy along with the ids. The same tester then found that a renaming was
forgotten while another table or source still had the old ids. A label is now carried to its column's own type, and a view that fails keeps the labels' last names.

**Test.** `LabelIdsTest`, `FollowedMeaningsTest` and `RenewalTest.aDroppedColumnThatCouldNotBeNullIsStillNotNull`. All failed before.

**Cost.** A view with `count(t.*)`, `to_jsonb(t)` or a recursive `SELECT *` fails with `55000` when any column of its table is dropped, as it did in 0.2.0.
A label that is renamed while the source is not followed, before a `RESYNC`, is no longer found. A view that names an enum of a source that it doesn't
read is replaced by a gateway soon after the change, and not at a position.
