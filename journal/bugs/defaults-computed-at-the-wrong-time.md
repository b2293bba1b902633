# Defaults are computed at the wrong time

**How it showed.** `DEFAULT date '2030-01-01'` of a `timestamptz` was midnight in the zone of `CREATE TABLE` for every writer.
`DEFAULT 'now'` went on moving.

**Cause.** Constants were folded when the default was bound. `'now'` always became `now()`.

**Fix.** A default is bound with its zone left open, so nothing that depends on the zone is folded. In a default or a view,
`'now'`, `'today'` and the like are read once. A view keeps that time, so that planning it again gives the same.

**Test.** Lines of `sessions.sql`.

**Cost.** A view's stored definition has one more field. A table's defaults are stored without their text, so those of an earlier
release stay as they were, and so does `'now'` in its views.

**Why stored defaults can't be mended.** 0.2.0 stored `DEFAULT 'now'` as the same expression as `DEFAULT now()`, and `DEFAULT date '2030-01-01'` of a `timestamptz`
as the same constant as `DEFAULT '2030-01-01'`. The second of each pair is right as it is, and nothing that is stored tells them apart. The changelog says so.
No upgrade can mend it, so `ALTER TABLE ... SET DEFAULT` was added, which `default-that-an-early-release-stored-keeps-moving` now uses.

A plan has its defaults written in. So a change of one passes the table's source as a fence, like `DROP COLUMN`, or a gateway that had not heard of it would go on storing the old value.
It is no new revision, since no stored row depends on it: rows that are older than their column have their value in the backfill.
