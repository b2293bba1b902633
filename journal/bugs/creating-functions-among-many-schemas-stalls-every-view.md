# Creating functions among many schemas stalled every view

Script: `hang/creating-functions-among-many-schemas-stalls-every-view`. Found by a model testing the core. No release has it.

**How it showed.** With 500 schemas and 2,000 plain views, making 60 functions took 48 s, and the controller lost its leaders.

**Cause.** [The search for namesakes](gateway-goes-by-a-function-that-was-made-again.md) scanned all plain views and functions once for each schema.

**Fix.** It scans them once.

**Test.** Only the script, since a test would have to go by the clock.
