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

## A second round

| False sign | Cause | Fix |
| --- | --- | --- |
| Green while a sink had failed for minutes | The verdict looked only at views and nodes | It counts running sinks that wait |
| A stopped PostgreSQL was behind by its whole log | With no server to decode, "replayed" is 0 | The figure is unknown unless both servers are heard |
| The chart was green up to "now" on a cut-off gateway | Its right edge was the last second that had a lag | The edge is the sample's time |
| A stale order under the sort arrow | After a click the pointer rests on the heading, which froze the list like a row | Only rows freeze it, and the arrow goes while the order is stale |
| An idle view had the most CPU: 2.7%, beside 0.2% for each of twelve others | A run with no rows shared its overhead equally, and that view was alone in its run | No rows, no share |
| "Its next step to reach this gateway" while replicas lagged by 4 s | A run asks for nothing beyond what replicas have replayed, so about half the time no read was late | The replay horizon names the source |
| Names and reasons cut off at 1,280 pixels | Two cards side by side, with fixed columns | One card, columns that fit their text, and reasons that wrap. Fitting alone made a reason of 100 characters scroll, and two lines one of 200 |
