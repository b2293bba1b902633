# One moment for a write and its query

A write runs at its source's present, and a view that it reads is older. [Two](bugs/write-joins-a-table-with-an-older-view.md) [fixes](bugs/upsert-joins-a-table-with-an-older-view.md) each listed statements that need a check, and each missed some.

## The rule

All that a statement sees of the present is a read at the primary, which the commit vouches for. That includes what its write finds under each key (`Lookup`, `FoundRows`).
`PrimaryAtMoment` then shows one of two things: those rows have not changed since the other inputs' moment, or nothing behind the other inputs has (`Origins`).

A write is spared the lookups only if its outcome can't depend on them: its key is a new serial number, its query has read the row already, or it stores the query's rows whatever was there.
The last doesn't count if a view of the written table gives those rows.

## Options

| option | verdict |
| --- | --- |
| Join the table into the query, or read all of it | Tried. It conflicts with a writer of any other row. |
| Check a thousand keys by one condition | Tried. With a key of two columns, 100,000 rows took over 30 s. |
| Have the primary check each key against the moment | Not built. It knows each key's last change only by a hash of 32,768 slots, and not which columns changed. A primary of 0.4.0 couldn't do it. |
| Always demand a current view | Not built. A view of a busy table never is. It is now the second proof. |
| **A prepared lookup beside each write, and one search of the log for their keys' hashes** | Built. No message changes. The same 100,000 rows took 21 s at a load of 190 on 32 cores. |

## Cost

- A checked write takes longer. [At first](bugs/checked-upsert-of-many-rows-is-slow.md) it took four times as long or more.
  and 45 s for 300,000. Sending a call's lookups together, ahead of its writes, gained nothing. It has not been profiled.
- It sends two steps for each row, so it reaches the 32 MB that savepoints allow with about half the rows.
- `DO NOTHING`, and an upsert that sets only some columns, now wait for their view as `UPDATE ... FROM` does. In a block they conflict if one of their keys comes or goes.
- If both the view's tables and the written table have changed, the proof needs a replica's log. It may also need a new moment, so the controller and the view's sources. Without them the write waits, or gets `57P03`.
- A statement that joins the written source with one view first asks whether that is current, which takes two or three more round trips.
