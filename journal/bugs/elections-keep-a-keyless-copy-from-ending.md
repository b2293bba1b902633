# Elections keep the copy of a table without a key from ending (open)

**Found by** a model following a lead on an overloaded machine. `hang/elections-keep-a-keyless-copy-from-ending` shows it, with a table of 30 MB and an election after each 12 MB.

**Cause.** Such a table's chunks [must share one snapshot](../capture-in-chunks.md#rows-with-no-key), which ends with its leader's session.

**Tried.** A new leader went on under another snapshot if nothing had been committed since the copy began, and started again at the first change before that snapshot met the stream. In one run each, with that change:

| Table | Elections | Read | Outcome |
| --- | --- | --- | --- |
| With a key, updated meanwhile | 2 | 33 MB | right |
| No key, and no writes | 2 | 33 MB | right |
| No key, updated meanwhile | 9 | 120 MB | not ended |

That helps only a source with no writes at all, and a mistake in it would miscount rows in silence. It was undone.

**Not built.** Export the snapshot, and have the other capture nodes hold it open too. A new leader could then import it, if the log also said where it had met the stream.
