# A monitor read a row's value in a sink's reason

Probe: `monitors`. No release had it.

**How it showed.** A member of `pg_monitor` found a key's value in `freshet.sinks.waiting_for`: "its key to be unique: several rows have (k)=(...)". The error of a sink's failing view would have shown too.

**Cause.** A sink was once shown only to roles that may read its view, so its reasons could quote rows. The monitor's role widened who sees sinks, and nobody read the reasons again.

**Fix.** A role that may not read the view gets no reason's details, whatever they are. Marking each value where it is quoted would have missed the next one, and those of a holder that still runs 0.4.1.

**Test.** `PostgresSinkTest.holdsWhileAKeyIsRepeated`.
