# Big work on loops that others depend on

Two kinds of statement could stop a loop that serves clients or votes: DDL over many views, and a costly expression.

The trial was one source, two workers, and 24 clients that each wrote a row and then read it through an unrelated view. The
figures are single runs on a 32-core machine that was busy with other work.

## The catalog

| | before: took, worst lag of the other view | after |
| --- | --- | --- |
| 1,000 views in a chain, one statement each | 16.9 s, 249 ms | 10.1 s, 218 ms |
| replacing the chain's root | 40.3 s, 9,067 ms, and 20 elections | 4.6 s, 162 ms |
| replacing a view that 3,000 read | 4.2 s, 883 ms | 3.3 s, 386 ms |
| `DROP TABLE ... CASCADE` of those | 20.0 s and `40003`, 5,483 ms | 0.2 s, 410 ms |

Each dropped view searched all others for readers, in the binder, in the gateway's copy of the catalog and in every voter. Replacing was
worse, and nobody had reported it: the drafts were sorted into switches by comparing every pair, 20 times a second. Each now has an index
that is made for the statement. A new version of the catalog is still a copy, which is linear, and about a millisecond for 3,000 views.

We expected the chain itself to show the 4.5 s that it had on the last release. It didn't, with tables this small. The log showed a likely cause all the same: a
new group, and so a new fill, every 50 ms. The planner's lull is counted in its ticks, so one tick always looked like a lull.

## Expressions

| option | |
| --- | --- |
| Have the gateway filter | A scan would send every row, and `count(*)` of a big table would pass the limit on an answer. It does nothing for `UPDATE`. |
| Send every statement with a function call to another thread | `eta + interval '1 hour'` is on the path of ordinary commits. |
| Count steps, break off, and compute again elsewhere | Light work pays for one thread-local. Heavy work loses a few milliseconds. |

Only the third was built. Steps are counted and not timed, so a simulation takes the same turns each time. With a pattern that takes 3 s over 20
rows, in a `SELECT`, `UPDATE`, `DELETE ... RETURNING` or `INSERT` on a table or a `SELECT` on a view, the other clients' worst write took 5 to 42 ms (153 ms in
the first, with cold code), and there was no election.

[The values of keys](bugs/costly-key-holds-the-primarys-loop.md) followed later. What is left: a write with a costly
condition holds up other writers of its own table, and other long transactions of its source, for as long as it runs.

## A gateway's first statement

After a start, every client loop of a gateway stood still for 260 to 290 ms, while the first of them loaded the types and functions. That fits
the four waits in [the hours of faults](hour-of-faults.md), but they were not replayed. A gateway now plans a few statements on another thread as it starts. The controller's voters likewise
rehearse a new leader's first work, which had held its loop for 300 to 500 ms.
