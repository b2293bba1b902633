# Checking transactions that are still open

Once workers and stores hold a big transaction's rows before its commit, a client could be shown rows that never commit. The checker could not have seen that. Its big loads ran one at a time,
aborted only by accident, and a load of unknown outcome passed whether the view was empty or full.

**Replaying the source's log**, as for the small writers, was the first idea. It copies the tables for each position, which suits a few hundred rows. And it would take the log's word for what committed.

**Instead, each row names its transaction.** One client writes to each shelf of a table, and every transaction gives all the shelf's rows a new ticket or deletes them. A count and a sum for each ticket then say whether all of it is there,
and any one row says whether it may be shown. After an error the client makes a small commit and reads its shelf. A write never lands after a later one, so that settles the outcome, and bounds its position.
Two shelves are big and one has a few rows, so small commits fall between the pieces. A view joins the two big ones.

Transactions that must abort write a divisor of 0, by which a view divides. So an error that leaks from uncommitted rows shows too.

**The first run broke `ATOMIC` 75 times, and the check was wrong.** It read the table itself and took `freshet.frontier` for its position, but only a read of a view sets that. The table is now read in `BEGIN READ ONLY`, after a view,
and is held to that exact position.

**It can fail.** `ShelvesTest` doctors a true record in seven ways. The mutation `aborted-pieces` makes an abort publish its pieces. The checker then found rows of tickets that never committed, and shelves with part of an update.
That mutation is in the source. None yet leaks from a worker or a store.

It is not in the short run of `FaultRunTest`, which shares its machine with all the other tests.
