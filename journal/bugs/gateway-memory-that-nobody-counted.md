# Three kinds of a gateway's memory were not counted

The developer found these by reading.

| what | cause | fix |
| --- | --- | --- |
| A step was copied for each set of columns that subscribers' filters fix. 100 sets and a commit of 4 MB ended the gateway. | Each set sorts the step's rows by its own keys. | Past two copies and a 64th of the heap, a filter that has a row in the step gets the shared rows, and picks its own as they are written. |
| A `COPY` held its first megabyte uncounted, in as many arrays as there were messages, and its rows at a fixed size. | One byte to a message takes 20 times its size, and defaults can make rows far bigger than their input. | Messages and rows are claimed at their real sizes, and at most 8 MB wait for the source. |
| An HTTP filter's values were read on the loop, and kept with no claim. | `1e130000` is 8 characters. | They are claimed for as long as the request lasts, and a long address is read on another thread. |

**Tests.** `SmallGatewayTest`: `aBigStepIsNotCopiedForEachSetOfColumns`, `aCopyCountsItsMessages` and `anHttpFilterCountsItsValues`.

**Cost.** In a step that is past the bound, each such subscriber looks through all of it.
