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

Script: `lost/slow-write-of-a-far-client-behind-a-proxy-lands-late`, which is open. Found by the developer, by reading.

The proxy learns of the close one round trip after the first probe, and the gateway can't see that distance. Until then it looks just like a proxy that never closes, so any wait only moves the limit. No code was tried.
