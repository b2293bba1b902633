# A view that uses a long argument many times kills its gateway

Open. A model testing the clients and connectors found it. 0.4.0 has it too.

**How it shows.** A function names its parameter a thousand times, and a materialized view calls it with a literal of 2 MB. The gateway runs out of memory. The same `SELECT` gets `54000`.

**Cause.** `Inlining.countUseOf` weighs a body's text, but not its arguments. Probably the plan is encoded whole before its size is judged; no heap dump was taken.

**Tried.** Nothing.

**Test.** The script of this name.
