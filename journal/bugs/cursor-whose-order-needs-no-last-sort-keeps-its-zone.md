# A cursor whose order needs no last sort kept its zone

**How it showed.** After a fetch and a change of zone, PostgreSQL gives the rest in the new zone if a window or a subquery already has the cursor's order. Freshet kept the old one.
A tester who had not written the code found it, twice, with a control that passes. The developer then sent 2,206 random cursors with `ORDER BY` to both, and 843 differed.
Those showed more of the kind: an order by constants, by `WITH ORDINALITY` or by the primary key, and results that PostgreSQL computes after its sort because they are costly or return sets.

**Cause.** Every outermost `ORDER BY` was taken for a sort of the finished rows, by the text alone.

**Fix.** The binder, which knows what each key means and in which order the rows arrive, decides (`LastSort`, `FirstRow`). Where no sort is needed the rest follows the new zone.
Where PostgreSQL may skip the sort, sort only ties, or compute a result after it, the fetch is refused. So is one of a result beside a set-returning function, which PostgreSQL computes once for all the rows of a set.

**Failed attempt.** Trusting any order in which the binder's rows arrive was wrong for `generate_series`, whose order PostgreSQL doesn't know, and for a subquery's unused window, which it removes.
Only a subquery's own `ORDER BY` is trusted now.

**What the fix broke.** It took the primary key's index for granted. A tester who had not written the code found that on a small table PostgreSQL sorts if there is a condition or `OVER ()`, and on a big one doesn't.
Those fetches are refused now.

**Afterwards.** Before that last change, of 2,210 such cursors, 1,436 agree, 766 are refused and 8 differ. The 8 are ordered by a primary key through a subquery or under `OVER ()`, where PostgreSQL can either sort or take the index,
and Freshet gives the other plan's answer. By the same reasoning it answers `GROUP BY k ORDER BY k` as if the groups were sorted.

**Test.** `CursorZoneTest`, which failed before.

**Cost.** Some fetches that were right are refused: about a tenth of the random ones, which aim at these corners. Many were right only because an incremental sort takes a small table in one batch.
Binding a query with `ORDER BY` walks its operators once more.
