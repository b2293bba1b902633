# A stopped view blocked a rolling restart

Script: `hang/stopped-view-blocks-a-rolling-restart`. Found by a tester who had not written the code.

**How it showed.** With one view stopped at a limit, `freshet restart` waited for "stand-ins for worker-1, worker-2" and never restarted them.
A restart is how that limit is raised.

**Cause.** A worker could go only if each of its groups had a ready run elsewhere, and the command ended only when every view was settled.
A stopped view has no ready run, and is never settled.

**Fix.** `Steering` leaves stopped views out of both conditions.

**Test.** `RunawayViewTest` restarts its cluster while a view is stopped.

**Cost.** None.
