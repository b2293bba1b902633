# A view that uses a long argument many times kills its gateway

A model testing the clients and connectors found it. 0.4.0 has it too.

**How it shows.** A function names its parameter a thousand times, and a materialized view calls it with a literal of 2 MB. The gateway runs out of memory. The same `SELECT` gets `54000`.

**Cause.** The plan shares the literal in memory. `CatalogWriter` encoded it whole, 2 GB, to learn that it was over 48 MiB.

**Fix.** `Codec.lengthUpTo` gives up once the limit is passed. Weighing a function's arguments in the binder was rejected, since it would mend only this way of sharing a value.

**Test.** `CodecTest`, and the script of this name.
