# Savepoints kept settings that nobody counted

**Seen:** a role with no privileges set 900 kB and a savepoint in turn, and ended its gateway after 850 rounds.

**Cause:** each savepoint keeps the settings of its time, and only the present ones had a limit.

**Fix:** a session claims its settings, and a savepoint claims what was set since the one before it. So many savepoints over one big
value still cost little.

**Test:** `SmallGatewayTest`. **Cost:** none.
