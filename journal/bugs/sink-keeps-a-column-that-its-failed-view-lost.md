# A view changed its columns under a sink

**Found by** a model testing the sinks. `testing/bugs/wrong/sink-keeps-a-column-that-its-failed-view-lost.py`.

**How it showed.** A view that had failed was replaced with fewer columns, and its sink's table kept the old values of the lost one.

**Cause.** `SinkRules` skipped a failed view, though that keeps its columns.

**Fix.** It no longer does. A search for other ways found one, on real processes: a sink that is made while another session's replacement fills. That now gets `40001`. A transaction may still replace a view and make its sink.

**Test.** `SinkRulesTest`, whose two refusals failed before.

**Cost.** To mend a failed view with other columns, drop its sink first.
