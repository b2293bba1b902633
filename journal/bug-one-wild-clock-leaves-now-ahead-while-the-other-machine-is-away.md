# One wild clock leaves now() ahead while the other machine is away (open)

Script: `hang/one-wild-clock-leaves-now-ahead-while-the-other-machine-is-away`. Found by a tester who had not written the code, twice, with a control that passes.

**How it shows.** Of two machines, the controller's clock was an hour ahead for 40 s while the other was paused. `now()` in views took that time.

**Cause.** `MachineClocks.bearOut` counts only the machines that answer, and `MomentClock.advance` doesn't ask whether enough did.

The same tester showed that the tie at a cluster's founding, which goes to the voters on purpose, does it too (`hang/one-wild-clock-of-two-at-founding-leaves-now-ahead`).

**Tried.** Nothing yet.
