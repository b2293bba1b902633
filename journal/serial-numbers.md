# Serial numbers as a row

Five bugs of serial keys had one root: a table's last number was a side effect of its rows. It was stored only if rows changed, and watched only through their keys.

| option | verdict |
| --- | --- |
| A sequence outside transactions, as in PostgreSQL | A `COPY` would hold nobody up. But the manual promises that only a commit uses numbers up, and a transaction that is run again must get the same answers. Not built. |
| Number a load's rows only at its commit | Keeps that promise and holds others up least. It needs the rows in order in a map that spills by hash, and helps no other long transaction. Not built. |
| **The last number is read and written like a row** | Built. A workspace notes that it has numbered. Every commit of one stores the number and spoils the others, and waits for the lane's job or one that insists. |

A load that others keep spoiling now insists once it has had to send over 4 MB twice, as one on disk did, and its five tries count only while it makes no progress.

`RESTART IDENTITY` sets the number back, which a separate entry can't do atomically: before the commit, a failover would give numbers twice, and after it, lose the restart. So it travels in the commit's receipt.
The primary then flushes its batch, since a later reservation would otherwise be logged ahead of it, and be overwritten. A fence holds only rows, so the clause is refused for a table whose changes it holds.

Free numbers are now looked for one by one, in turns, so the next is the first that is free. After 32,768 taken ones the search leaps and bisects to the end of a run, and if it lands on none goes on one by one.

**Cost.** Inserts without a key wait for a big load of their table. A client that pauses for over a second in such a load has it sent again each time. A commit that only takes numbers writes an entry. Nothing was timed.
