# Big JSON documents and templates kill a gateway

**How it showed.** Eight clients that each sent 12 MB of `jsonb` ran a gateway out of memory. So did 14 MB templates of `to_char`.

**Cause.** A document becomes a tree some twenty times its size, and a template an object for each character. Neither was counted.

**Fix.** `MeteredParser` asks `Allowance` as the tree grows. A long template asks before it is parsed, and is not kept.

**Test.** `CostlyArgumentsTest`.

**Cost.** A document whose tree takes over a quarter of the heap is refused with `54000`.
