# Leases and takeover

## The problem

A lease lasts 30 s, but a failed worker may cost subscribers 2 s. So a standby has to take a lease from a holder that
may be alive, and several runs of a group exist at once: the holder, its standby, and a regrouped successor that shares
only some of their views. Too eager a rule makes them fight, and too patient a one misses the target.

Times below are from the simulator (`TakeoverTest`), with a step every 25 ms.

## What a lease covers

- **One lease for each view** is the plainest choice. Every step would then check and move each view's
  version: 240,000 times a second at 6,000 views, in the log and on every voter, mostly for views that didn't change.
  Rejected on that count, and not built.
- **One lease for each group** can't express a successor that takes half of one group and all of another.
- **One lease for any set of views, with one version.** A view either rides its lease or stands still ahead of it until
  the steps reach it. A step names only the views that changed. This is what we built.

The shared version has one trap. A worker can hear of a `DROP` before the store does, and stop computing the view. Its
next step would then move that view's frontier without its rows. So the holder takes the view out of the lease first
(`Abandon`), in order with its steps.

## Who decides

The controller could move leases when it misses a worker's heartbeats. But that puts the controller's own failover in
the path, and a heartbeat doesn't show that steps are being applied. Instead each standby compares its own output with
the store's reports, and its claim states the progress that it saw. The store refuses the claim if the holder has moved
since, which makes a stale report harmless.

| fault | worst lag that the test allows |
| --- | --- |
| holder killed, paused, or without power | 550 ms |
| the same five times, 5 s apart | 550 ms |
| holder alive, but at a quarter of the needed speed | 1.1 s |
| planned handover to a successor | 100 ms, of which the step interval is 25 |
| store leader killed, paused, or without power | 1 s, and no lease changes hands |

## Wrong guesses

- **Back off after every takeover.** It is the obvious reading of "with backoff", but the third pause of a flapping
  worker would cost 1.2 s and the fourth 2.4 s. The livelock that backoff is for has a narrower sign: a run loses its
  lease without having finished one step. Only that doubles its patience.
- **"No progress" is enough.** A starved holder that applies a step every 100 ms never stalls, and falls behind without
  limit. A standby now also takes over when one of its own steps has waited 800 ms.
- **"Preferred" is a flag.** A worker that is cut off from the controller still believes that it is preferred, and two
  such runs would take the lease from each other for ever. Preference has a rank, which the lease records.
- **A report that arrived a moment ago is current.** After a grant, the publisher looked at the report from before it,
  saw the old holder, and claimed the views again: about ten times in 30 ms, in one seed of the whole-cluster simulation.
  No answer was wrong, so only the log showed it. The store now reports after every request for a lease, and the
  publisher waits for that.
- **History can be aged by the moments' times.** Another seed made two controller clocks jump, which moved time on by
  hours, emptied the history and refused a fresh `AFTER`. Age is now measured on the monotonic ticks.

## A holder learns only by being refused

A holder that sees another's token in a report could stop at once. It sends its next step anyway, and stops when the
store fences it. That costs one refused command for each takeover. In return there is one way to lose a lease instead of
two, and the path that stops a zombie runs at every handover rather than once a year.
