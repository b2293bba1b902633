# Long jobs side by side

A primary ran one long job at a time, and a big commit kept that place until its seal. Every transaction of eight statements or more needs the same place for each of its requests, and so does any statement of over 2,048 rows.
At full load on a quiet machine, such commits took 1.2 to 6.8 s beside a statement of a million rows, on any table. Making the seal wait for the views would have added that wait too.

## Options

| option | verdict |
| --- | --- |
| Give each table to one job at a time | Built in `82108bd1`, and taken out. It needs no check of rows, but a loader and the day's traffic usually share a table. |
| Let the commit leave the lane once its steps have run | Not built. An `UPDATE` spends about half its time in its steps. |
| Locks with deadlock detection | Not built. A waiter keeps its locks, so one transaction that waits for the big one makes a convoy of others that never touched it. |
| The job that has done more work wins | Dropped on paper. A second big statement could overtake one that is logged and computed, and only waiting. |
| The older *transaction* wins | Dropped on paper. A session that had been idle for a minute could undo 10 million rows with one. |
| **The older *request* wins, and a waiter guards nothing** | Built. The outcome is that of the one lane, in the order of arrival, but only real conflicts wait. With no guard kept while waiting there is no deadlock, and age is needed only for progress. |

## What the one lane had been hiding

- **Reads during the logging.** The pieces were checked against kept workspaces as they were logged, which was enough only because nobody could read meanwhile. Now each later read is also looked up in the big workspace.
  A scan can't be looked up. We first let it count as a conflict, and saw on paper that a 3,000-row insert which was being logged just as a big `UPDATE` began would then wait for all of it. So the changes are checked a second time for jobs that are big or earlier.
- **Waking.** Every parked commit ran again at the end of every job. With a big transaction open, that is thousands of commits a thousand times a second. Waiters are now filed under what they wait for.
- **DDL** had its chance in the gap between two jobs, and now there may be no gap. It queues as a job that has its tables to itself.
- **A transaction that insists** used to start after all earlier jobs. It now lets them go first for half its patience, which doubles with each try.
- **Returned rows** have room for one long job. The others stop at 1 MB until it is free.
- **Pieces** name their transaction. The alternative was to send up to 8,192 rows as one entry and queue bigger ones, which would have left a 20,000-row insert waiting for a seal that waits for the views.

## Numbers

The worst commit beside a statement of a million rows, in ms. "Before" is release 0.4.1 at full load on a quiet machine. "After" is `8985c7d8` at a fiftieth of that load on a machine at a load of 20, before any pacing. One run each.

| | before: 10 statements, 3,000 rows | after, other table | after, same table |
| --- | --- | --- | --- |
| `COPY` | 1,642, 1,211 | 211, 178 | 198, 255 |
| `UPDATE` | 6,847, 6,521 | 209, 263 | 186, 269 |

## Tests

The first attempt's random test met `53100`, and its judge was taught to accept that. The injector can fill two voters' disks at once, and a source then refuses writes as the manual says. The new test has no such allowance, and has not met it.

Computing takes no simulated time, so no request ever arrived in the middle of a job. The new tests space the simulator's events out.

## Left

A job that starts again loses its work. Two big statements on the same rows both run until the first commits.

A range index covers only a table's base, so from a seal until its layer is merged, statements that would use one wait. Other indexes [come with the layer](pacing-pieces.md#after-the-seal).
