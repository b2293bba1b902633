# A trigger guards a sink's table, and the sink goes by its records

**Problem.** Three things were wrong, and turned out to be one.

- Another's edit stayed under a frontier until the next audit, which for a big table took minutes.
- A cascading foreign key deleted rows that the view still had, with the user's own columns and all that referred to them. The sink inserted them again and called itself current.
- Since anybody could write the table, a sink had to guess whose each row was, from `xmin`, `cmin`, storage and counts. Eight losses and stalls came of [those guesses](sink-surveys.md), most of them from the fix of the one before.

The options were weighed on paper, unless they say otherwise.

## Refusing others' writes

| Option | Verdict |
| --- | --- |
| A trigger that clears the frontier | The user's statement would lock rows and then the progress, and the sink does the opposite. |
| Take away others' rights | The owner and superusers keep theirs, and users' own columns need grants of their own. |
| A statement trigger on each partition, with `UPDATE OF` | Tried by hand beside a running sink: 5 to 9 µs a statement. But a foreign key's action fires it for no rows too, so nobody could delete an unused row of a table that the sink's refers to. It can't let a stray row be deleted, and a new partition is open until the sink notices. `UPDATE OF` also forbids widening a column. |
| **A row trigger whose `WHEN` leaves the sink out** | Partitions inherit it, also later ones. It sees the values, so `SET v = v` passes and a user's trigger that changes a view's column doesn't. The sink pays for a condition on each row, and calls no function. |

**How it knows the sink.** By a setting of the transaction, its role, and a trigger depth of 0. The role alone fails for the many who run sinks as the owner. The session's name is not kept by every pooler.
The depth is what makes it guard against the sink itself: whatever a foreign key or a user's trigger would do to the view's columns is refused, and the sink waits.

**`TRUNCATE` passes**, and clears the frontier. Refilling a truncated table is promised, and emptying it is the remedy that messages name. Here the locks are in the sink's order: the table, then the progress.

**It stays while the sink is stopped.** The first plan lifted it at every release, which needs no new path. But then a `START` meets a table that may have been edited or refilled, which only `xmin` could tell apart.
So `DROP SINK` of a stopped sink now visits its target too. Dropping a trigger needs a lock that any reader holds up, so after half a second the function is emptied instead.

**A dump copies it.** A subscriber whose schema came from `pg_dump` would have refused every change, since the trigger fires always. The function names its table's oid, and does nothing elsewhere.

**Before the raise there is none**, since it would refuse a gateway of 0.4.1. A role without `TRIGGER` is refused, and not served with the audit alone: the cascade's loss would be back.

## Foreign keys

| Option | Verdict |
| --- | --- |
| Inserts and updates before deletes | A unique value could no longer pass from a deleted row to a new one, and new rows refer to each other across pieces. |
| Defer the constraints | Only if the user made them deferrable, and actions are never deferred. |
| `session_replication_role = replica` | Needs a superuser, and breaks the user's keys in silence. |
| Load the whole view for each change of over 5,000 rows | Less code, but a busy view would never do anything else. |
| **One statement, with a big change staged first** | Actions and checks run at its end, when the table is at a frontier. Only tables that a key refers to get it. |

That alone still loses rows if the view breaks the key, as when a filter takes out a parent. The guard's depth closes that. Rules allow no such statement, so a table with a rule and a key to itself is refused.

Two sinks whose tables have a key between them can each need the other to commit first. `CREATE SINK` and `START` refuse that. A claim doesn't, so that an upgrade stops no pair that works.

## Whose rows?

`TableEvidence` and `WrittenRows` are gone. Rows are all sinks' if they match the digest. If not, only the running sink whose guard has stood there may go by the written keys. Anything else needs `ALTER SINK ... ADOPT`.

A column can be rewritten to its own type, as with `USING abs(k)`. That fires no trigger, keeps the column's number, and can give a user's row a written key. A change of storage shows it, but so it does a dropped partition,
which should just be refilled. So the guard's function records the version of the key's entries in `pg_attribute`. A needless change of that can only make the sink ask.

**A mistake.** At first a guard counted for as long as its trigger existed. A model testing it did what an owner does on `42501`: disable the triggers, truncate and load. `START` then overwrote those rows, which 0.4.1 had refused.
The function now records the triggers' entries too, which disabling renews. Looking at `tgenabled` would miss a trigger that was enabled again, and voiding the keys at a `TRUNCATE` one that was disabled first.

**The same mistake again.** A second model found three more ways past a trigger that stays as it is: renaming the table and back, moving it to another schema, and `session_replication_role` where the sink's role is not the owner.
So the trigger no longer vouches for the time of a `STOP` at all: `START` needs the digest to match, or an empty table. A running sink also notes the entry of the table's type, which a renaming renews.
A reload under `session_replication_role` beside a running sink whose role doesn't own the table is still repaired like any forced edit.

**What users lose.** A table of 0.4.0, a changed key column, and rows deleted after `DROP SINK` now need `ADOPT`, where the guess was usually right. In return a table that its user has filled can be given to a sink.

**What stays.** A row that is identical to a sink's in all of the view's columns, and has taken its place, is that row.

## Smaller things

| Fault | Fix | Rejected |
| --- | --- | --- |
| A write to a lost machine blocked for 15 minutes | The socket's timeout limits each 64 kB of a write (`TimedSockets`) | A deadline for each call, which can't tell a slow load from a dead link. `TCP_USER_TIMEOUT`, which Java lacks. |
| Each silent connection doubled the next wait | Once the sink is current and its last write was quick or is long past, it connects again with the first patience | Lowering it only for the next connection: the present one would keep the long wait. |
| `transaction_timeout` ended every load | It is switched off after the login, from PostgreSQL 17 on | |
| A key of 3 kB didn't fit the index | A load replaces the sink's own index by one of hashes | Hashes from the start, which leave readers no index. `hash_record_extended`, which gives 1 and -1 the same hash under every seed. |
| A refused sink changed gateways every 10 s, and tried each second | It rests a quarter of the time that it has been refused, up to 10 s, and moves after 5 minutes | Never moving: `pg_hba.conf` may admit only one gateway. |

## Do the tests fail without the fixes?

The tests can't be built against the code from before, so each fix was switched off in today's instead.

| Switched off | The test that then failed |
| --- | --- |
| The guard | `refusesOthersEditsUntilItIsDropped` |
| One statement for a table that a key refers to | `movesRowsOutOfACascadeWhileOthersTradeAUniqueValue` |
| The refusal of two sinks with a key between them | `refusesAForeignKeyToOrFromAnotherSinksTable` |
| No `transaction_timeout` | `isNotBoundByItsRolesTimeouts` |
| Writing aborted keys again | `aConsumerThatReadsAbortedRecordsEndsOnTheViewsValues`, in two of its three cases |
| A shorter timeout for a strict broker | `takesAShorterTimeoutForItsTransactions` |

The last five were off in one build. The limit on writes to a lost machine was not tried.
