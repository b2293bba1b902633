# One pushed stream for each worker and source

## The problem

Every key range of every run asked a replica for its changes, step by step. A million rows were cut up and sent eight times, all after the commit, and the last range had its input after 0.4 to 1.3 s.

## Options

| option | verdict |
| --- | --- |
| Keep the reads, and move the big ones off the replica's loop | Done first, by deleting the index of changes by hash. It leaves the transfer after the commit. |
| Project once for all of a worker's runs | With one or two runs of a source on a worker, rows would be taken apart twice to save almost nothing. |
| Push whole entries | Cheapest for the replica, but a worker with one small table, or one key range of 200, would get the whole log. |
| Push entries without other tables and keys, and with nulls for long rows' unread values | Built. They stay entries, so the worker walks them with the replica's own code. |

Only the last was timed: on a quiet 32-core machine at full load, the first pass of a million rows now begins 20 to 80 ms after the acknowledgement.

**When to push.** At every replay would save a round trip for each step, but costs several times the messages. So entries go when a run awaits a position among them, or at 128 KB. A small step thus still takes
a round trip, though one for each worker and no longer for each range.

**Falling back.** The stream is only a cache of the log's end. A run whose entries are missing reads them as before. That is decided only once the stream has proved the position, so there is one way to wait for a lagging replica.

## What failed

- The first version forgot everything when it changed replicas, because a closed link is how a replica disowns a history. But a replica falls 100 ms behind most easily while it stages a big transaction. In one `COPY` of five the input
  began 0.4 s late and the standbys joined in, which fits that cause, though it wasn't traced. Entries now stay, and count again once the next replica goes on from one of them, whose hash covers all before it.
- The read sessions also kept the log for a run that is stalled or filling. The stream has to say how far back its runs stand, or a long stall would end in a rebuild.
