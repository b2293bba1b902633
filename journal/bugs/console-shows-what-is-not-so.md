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

**Tests:** `ConsoleTruthTest` and `ExamplesTest`, in a browser. The dead worker has `WorkerNamesSimulationTest`, seen failing with its fix undone.
