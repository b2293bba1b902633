# One wild clock left now() ahead while the other machine was away

Script: `hang/one-wild-clock-leaves-now-ahead-while-the-other-machine-is-away`. Found by a tester who had not written the code, twice, with a control that passes.

**How it showed.** Of two machines, the controller's clock was an hour ahead for 40 s while the other was paused. `now()` in views took that time.

**Cause.** `MachineClocks.bearOut` counted only the machines that answered, so the wild one was its own majority. The developer found the same by reading in the measure of an outage:
after a reboot on a wild clock, the other machines had 5 s to come up.

**Fix.** A machine of which no node answers counts against a leap forward, unless its nodes are draining. A silent node gives its place in the next poll to another, so a few dead ones stand neither for their machine nor for a big cluster.

A machine that is gone for good looks like one that is away, so its vote has to end. It ends when the leap has lasted as long as it is big. Then a wild clock puts `now()` ahead by no more than it has been wrong for,
and a dead machine keeps `now()` behind for no longer than the leap. Any fixed wait would let a clock that is years ahead do harm for good.

After a reboot, moments still begin within 5 s, since views without `now()` need them, and lag counts the whole outage. If too few machines bear its length out, the voters tell each other that it is a guess.
Time leaves it out, and takes it in as soon as most machines agree.

**Rejected.** Asking `isWellWitnessed` before a leap: it counts nodes, and most of those that are asked may be on the wild machine.

**Tests.** `MomentClockTest`. Five of its ten cases for this were seen failing without the fix. The others guard against holding time back. The script is ok, in one run. No real machine was rebooted.

**Cost.** With half the machines away and every clock right, `now()` in views is behind after a true leap or a reboot of the controller's machines: until they are back or drained, or for as long as the leap or the outage was.
`waiting_for` says so. A new leader starts that wait again. `controller/clock` has one more optional field.
