# A view blamed its workers for slow stores

**Found by** the checker's probe of big steps. Script: `promise/view-blames-its-workers-for-slow-stores.py`.

**How it showed.** Views that had spilled fell behind, and `waiting_for` said that their workers couldn't keep up.

**Cause.** A run that waits for room in the stores also finishes its steps ever later, and that reason came first.

**Fix.** `Overrun` notes how much of the time the stores have been behind. If that is most of it, the reason names them. Gateways slow writers for both reasons, so the new one is given only from version 6 on.

**What the script shows.** It never got the words about the workers, with slow disks or with views that had spilled, so that cause is by reading. It found a second: until its backlog was full, a run said nothing,
and `waiting_for` blamed the way to the gateway. The stores now count as behind once a whole step has waited 2 s for them.

**Test.** `OverrunTest.theStoresAreToBlameWhileTheyAreBehindMoreOftenThanNot`.

**Cost.** None. The steps are [as slow as they were](../tests-that-failed-by-chance.md#a-big-step-into-views-on-disk).
