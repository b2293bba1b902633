# Two builds, one answer

Before a raise, a holder of one release and a standby of the next compute the same definitions. The standby compares checksums before it takes over, so a difference can't corrupt a view.
But it costs a fill at the worst time, and the view's answer then changes with no change of its tables.

The optimizer needs no version as long as it changes only costs. To see whether that held, the views of `ViewFilesTest` were run through `1f468dc9` and through this build at version 6, on the same changes:
six seeds of 40 steps, and 88,000 answers with their errors' counts.

| difference | found by | cure |
| --- | --- | --- |
| A `UNION` recursion that only copies values had lost its limit of 100,000 rounds. | Reading. No test has so long a chain. | The binder marks the plan as finite, from version 7. |
| A grid dropped the pair of a NULL point and a failing shape, and of a NULL shape and a failing point. The release raises the error there. | 39 answers | A NULL meets what can't be placed, and nothing else. Making it wild would have had it meet every shape. |

No answer differed after that. `ViewFilesTest` had missed the second because all its builds use the grid.

Asking for the definition's version in the compiler would have been less code. But a raise keeps a view whose plan is the same, and only changes that number, so a running holder and a new standby would have differed after the raise instead.

One difference is known and left: [the mean age](cliffs.md#ages) of a row near the year 294,000, with the clock before 1978.
