# A pipelined write landed after its client had gone

**Seen:** a client sent an `UPDATE` and megabytes behind it to a paused or cut-off gateway, and closed. The update overwrote one made 3 s later.

**Cause:** TCP delivers a close after all earlier data, and most of that was still in the client's machine. Reading further ahead
can't cure it, since a client may send any amount.

**Fix:** a closed socket answers data with a reset, which overtakes the queue. While a commit has 4 KiB of input behind it, or part
of a message, `Presence` sends a ParameterStatus every 50 ms. After a gap of 150 ms in those, a commit waits until the client's kernel has
acknowledged one.

**Test:** `VanishedPipelineTest`. **Cost:** the first commit of such a pipeline waits for an acknowledgement, which TCP may delay by
about 40 ms. A proxy that keeps the connection open for a client that has gone can't be seen through.
