# The items of a JSON path killed gateways and workers

**How it showed.** A model testing limits ran a path of 160 characters that makes millions of pairs with `.keyvalue()`, in a query and in a view (`crash/json-path-*`).

**Cause.** An item counted as 8 bytes, which is right only for a part of the document. Each list of items was also judged alone, though filters nest.

**Fix.** A run counts all the lists that it still needs, with the nodes that it has made for them, against the node's allowance. Making a long text counts as effort too, so a timeout ends it.

**Test.** `CostlyArgumentsTest.theItemsThatAPathMakesCountAsMemory`. **Cost.** Such a path gives `54000` once it needs a quarter of the heap.
