# A write whose query finds nothing is overtaken

Script: `lost/write-behind-a-proxy-lands-after-a-delete-that-found-nothing`. Found by a model testing the core.

**How it showed.** Behind a proxy, an abandoned `INSERT` landed after the acknowledged `DELETE ... WHERE id IN (...)` that was to undo it.

**Cause.** A write whose query gives no row sent nothing, so its commit counted as that of a read. The primary never noted it among [the writes that overtake](pipelined-write-lands-after-its-client-has-gone.md).

**Fix.** A transaction in which a write stands commits as a write, whatever it has sent.

**Test.** `MuteProxySimulationTest.norDoesOneLandAfterAWriteWhoseQueryFoundNothing`.

**Cost.** Such a commit takes a round trip and has its reads checked. So a block can get `40001` for it, as it could for a plain `DELETE` that found nothing.
