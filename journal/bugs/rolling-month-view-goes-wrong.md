# A rolling month's sum goes wrong

**How it showed.** `rolling-month-view-goes-wrong` and `range-frame-runs-backwards`: a sum over `RANGE '1 month' PRECEDING` was 21
in a view, 121 in a `SELECT` and 20 in PostgreSQL.

**Cause.** A later time less a month can be the earlier one, and so can a day across a change of the clocks. PostgreSQL never
moves an edge back. Freshet searched afresh for each row, while its window operator assumed that edges only move forward.

**Fix.** `SteadyEdges` puts a second window below, which gives each row the farthest that the edge has come. It need only look
back a few days.

**Test.** `RollingFramesTest` compares five frames with PostgreSQL after each of 25 steps.

**Cost.** Such a window keeps its rows twice, and a change visits up to eight more days of them. Frames over dates, or of days in
UTC, are as before.
