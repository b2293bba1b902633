# A view over a view takes a label that was added again (open)

Script: `wrong/view-over-a-view-takes-a-label-that-was-added-again`. Found by a tester who had not written the code, twice, with a control that passes.

**How it shows.** With the standby 6 s behind, a label was renamed and its name added again. A new view over a view then meant the renamed label for good.

**Cause.** By reading, `PostgresSources.isRelabelled` compares labels by their text, since `d03bcb31` narrowed when a new view waits. Their oids would tell.

**Tried.** Nothing yet.
