# A sink goes by what its target holds now

Since 0.5.0 [a trigger guards a table](sink-guard.md), and no row's age counts any more.

**Problem.** Twenty scripts showed sinks that deleted others' data, refused their own, missed losses and took unfit tables. They had one cause: a sink asked whether a sink had *ever* been in a target,
and preparing, claiming and verifying each checked something else. What a holder had learnt of a loss was only in its memory.

**Chosen.** Each kind of target has one inspection (`TableSurvey`, `TopicSurvey`). It reports who wrote what is there, and whether that is still as the progress left it. `Survey.admit` turns that into
resume, load or refuse. The check of each second only asks whether anything has changed, and if so ends the connection, so the next claim decides. `hasOwnRows`, `requireAdoptable`, `isIntact` and `KafkaTarget.inspect` are gone.

The options below were weighed on paper, unless they say otherwise. No timing was taken.

## Whose are a table's rows?

| Evidence | Verdict |
| --- | --- |
| The table's identity, as before | It outlasts `TRUNCATE`. |
| Its identity and unchanged storage | It passes `DELETE` and a refill, or one added row. It refuses the sink's own rows after `VACUUM FULL` or a dump, which is just when users make a sink again. |
| Rows' `xmin` against the sink's last transaction | Exact for edits, and needs nothing stored. But a dump or a change of type renews every row, and so does a user's update of a column of their own. Kept as the second witness, and the only one for a table of 0.4.0. |
| Compare with the view | A new sink's view may differ from the old one's, and a statement would have to read all of it. |
| A digest that the gateway computes | The server's text of a value depends on the column's type: 1 is `1.00` in a `numeric(8, 2)`. |
| **A digest that the server computes, in each transaction** | A count, and sums of hashes of the keys and of the rows. It survives dumps and rewrites, needs no view, and is also what an audit compares with. The same statement shows whether a value was stored as given. |

The first plan took the age of the progress row as the sink's last transaction. But a claim, a staged piece and a release all write that row, and each would have made a user's rows look old. The digest's row is written only with the table.

**Where the digest lives.** More columns in `freshet_progress` need its owner and an exclusive lock, and neither can be had during an upgrade for sure. The unused `staged_` columns are too few. So it has a table of its own, and names the
moment that it is of. A gateway of 0.4.0 moves the progress without it, and the next holder then loads once. That load also mends what 0.4.0 left wrong.

**A stopped sink.** Refusing `START` after any edit would turn a pause for maintenance into `TRUNCATE`. Taking everything would delete a table that its user has refilled. It mends if any row or all the keys are still its own.

These rules once also let a sink delete. [Its written keys](sink-written-keys.md) now decide that.

## Is a table still right?

| Option | Verdict |
| --- | --- |
| A trigger that refuses or logs others' writes | Needs the table's owner, and `session_replication_role` or a restore passes it by. |
| The statistics' counts of changed rows | Late, reset at will, and lost in a crash. |
| Load again now and then | Reads the view, and stages all of it. |
| **Read the table against the digest** | One statement, so one snapshot, beside a running sink. Up to 4 MB it runs on the sink's connection. The pause is 50 times the reading. |

So an edit is unseen for a second in a small table, and for minutes in one of millions of rows. No design without a trigger can close that.

## Is a topic still right?

| Evidence | Verdict |
| --- | --- |
| Each partition is at least as long as it was, as before | Aborted records make up the length, a lost marker takes none of the sink's offsets, and the start is not looked at. |
| Store the failure in the progress | The holder may die first. |
| **The last committed record is where the progress says, and the start has not moved** | Any loss of an end includes that record. It costs one fetch at a claim. If compaction removes it, as it may a tombstone, the price is a needless reading. |
| A digest of all values, read through now and then | It alone would see a segment that somebody deletes from the middle. Brokers never do that, and it would read every topic for ever. Not done. |

While it runs, the writer knows the offset that each record and each marker must get. A marker that a coordinator writes twice costs one reconnection.

## Ending a sink

| Option | Verdict |
| --- | --- |
| Ask the catalog before each commit | A paused or cut-off gateway has not heard. |
| Wait until the holder confirms | A dead one never does. |
| Refuse the statement if the target is down | Dropping a sink is how its password or address is changed. |
| Log unfinished releases in the catalog | It would outlast a restart of every gateway. But it keeps a dropped sink's password, and needs its own way to give up. |
| **Fence the target, and behind that a lease of 5 s on the catalog** | The fence is a token that 0.4.0 obeys too. Every gateway repeats it for a day, from memory. |

A commit that had been sent when the target went out of reach got [a deadline](bugs/commit-arrives-after-drop-sink.md) later.

## Cost

- A table's transaction has one more round trip, hashes its old and new rows, and reads the table's catalog. A load reads its staged rows once more, and a repair the table too.
- Audits take up to a fiftieth of one core of the server for each sink, and for a big table a second connection.
- `START` and `CREATE SINK` read a table that has rows, and so does the claim after them.
- A topic's check costs five requests a second, also while it is busy. A repair reads the topic twice.
- After the upgrade each sink loads once, writing only what differs, and its `frontier` is null meanwhile.
- Sinks stop committing 5 s after their gateway has lost the controller.
- Some targets that 0.4.0 took are refused: see the changelog.
