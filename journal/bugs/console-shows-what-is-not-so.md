# The console showed what wasn't so

| seen | cause | fix |
| --- | --- | --- |
| "No rows." for a view of 60,000 small rows | The limit on rows threw with an empty sample | It keeps 1,000 |
| Green for 6 s on a paused gateway, then "now" and "live" over old figures | Only a failed request counted | Silence is timed. After 2 s the page gives the figures' age, and drops those words |
| The browser example said "Following" over stale rows | It ignored `lag` events | It shows the reason |
| Esc emptied the filter's box and kept the filter | Only a submit changed it | An emptied box submits |
| Big integers cut short, and sorted as floats | Fixed widths, and `Number` | Columns of numbers grow, and ties are compared by their digits |
| "0 rows" beside a failing view, and no row named. | An error emptied the table, and HTTP left its detail out | The count is unknown, and errors carry `detail` |
| A click on a list sorted by lag hit another view | Rows moved under the pointer | They keep their places while it is over the list |
| Views named a dead worker | With no sound run, the controller goes by claims, and a dead run still claims its lease | The gateway goes by the store's lease |
| A view of 45 MB was 263 kB, and 150th by size | Only the workers' state was counted | Stores report rows and bytes, and workers their files |
| Old figures shown as live for a second after a gateway's pause | Its last sample was served, whatever its age | One that began over 2.5 s ago waits for the next |
| With the stores paused, old lags as "now" and "Frontier none yet" | A silent store looked like a view that is filling | The gateway says which it is |
| Enter on a focused view opened another | Lines are reused, and rows moved under the focus | They keep their places, and the focus follows its row |
| `/#view=NAME` opened with the view out of sight | Only a change of the address scrolled | Its first showing does |
| A drill left a replica 30 s behind, or was green with negative counts | One try to undo the lag; counters summed over nodes that came and went | It tries until the node answers; each counter counts by itself, and doubt is red |

**Tests:** `ConsolePausesTest`, `DrillsTest`, `ConsoleTruthTest` and `ExamplesTest`, in a browser. The dead worker has `WorkerNamesSimulationTest`, seen failing with its fix undone.
