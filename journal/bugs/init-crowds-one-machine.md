# `init` put every worker on one machine, and every machine in one zone

**How it showed.** With three machines all workers were on one, whose loss stalled every view for 34 s. Separate `--machines` options all landed in zone a.

**Cause.** Workers went to the idlest machine, which was the one with no gateway. Each option dealt the zones from the first.

**Fix.** No machine gets over half of the workers while another has fewer. Zones go on being dealt across the options.

**Tests.** `LayoutDriftTest.initSpreadsWorkersOverMachines` and `initDealsZonesAcrossItsOptions`.

**Cost.** None. A cluster that exists keeps its places.
