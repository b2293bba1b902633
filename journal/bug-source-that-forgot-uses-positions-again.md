# A source that has forgotten uses positions again (open)

**How it shows.** After two of a source's three disks are lost, a new commit gets a position that was acknowledged before.

**Cause.** The controller notices the loss and stops the source's views. The primary takes writes without the controller, and is not stopped by it.

**Tried.** Nothing yet. The primary already hears the controller's bookmark, so it could refuse writes or jump to a fresh range then.

**Test.** `bugs/promise/source-that-forgot-uses-positions-again.py`, expected to fail.
