# A pipelined write landed after its client had gone

**Seen:** a client sent an `UPDATE` and megabytes behind it to a paused or cut-off gateway, and closed. The update overwrote one made 3 s later.

**Cause:** TCP delivers a close after all earlier data, and most of that was still in the client's machine. Reading further ahead
can't cure it, since a client may send any amount.

**Fix:** a closed socket answers data with a reset, which overtakes the queue. While a commit has 4 KiB of input behind it, or part
of a message, `Presence` sends a ParameterStatus every 50 ms. After a gap of 150 ms in those, a commit waits until the client's kernel has
acknowledged one.

**Test:** `VanishedPipelineTest`. **Cost:** the first commit of such a pipeline waits for an acknowledgement, which TCP may delay by
about 40 ms. A proxy that keeps the connection open for a client that has gone can't be seen through.

## Clocks that jump during a restart

Script: `lost/write-behind-a-proxy-lands-late-after-a-restart-with-later-clocks`. Found by the developer, by reading.

**Cause.** A restarted voter dated its log by its files' times. A clock that had been set forward made the later write seem older than the abandoned one.

**Fix.** It goes by the machine's uptime (`LogAge`). A file's name keeps how the wall clock stood to that.

**Test.** `MuteProxySimulationTest.norDoesOneWhoseSourceHasRestartedSince`.

**Cost.** After a reboot a log counts as new. If such a voter leads, writes that had waited about 2 s when it started get `57P03`.

## A client that is far from its proxy

Script: `lost/slow-write-of-a-far-client-behind-a-proxy-lands-late`. Found by the developer, by reading.

**Cause.** The proxy learns of the close one round trip after the first probe, and the gateway can't see that distance. Probes began at the commit, which gave them 200 ms.

**The wrong guess** was that only a longer wait could help. The promise leaves 2 s after the close, and all of that went unused while the statement ran.

**Fix.** Probes begin once the client has been quiet for 500 ms, if what it has sent may commit changes (`UnattendedCommit`). The gateway then hears of a close at most 650 ms and one round trip later, however long the statement runs.
They are in addition to the commit's own, since nobody awaits their answers. None is sent during a subscription's `COPY`, whose long messages go out in slices.

**Rejected.** Probing every slow statement, which would take a driver's socket timeout from reads too.

**Tests.** `PresenceTest.aSlowTransactionOfAClientThatHasGoneFarBehindAProxyCommitsNothing` and `ProbesSimulationTest`.

**Cost.** Twenty small messages a second during such a statement. A socket timeout doesn't end it while its gateway runs, as was already so during a commit. `statement_timeout` does.

**Left.** A round trip of over 1.3 s leaves a window of the excess. From 2 s on no fix can close it, since the proxy has then said as little as [one that never closes](write-behind-pgbouncer-lands-late.md#what-no-fix-can-reach).
