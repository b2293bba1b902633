# A machine that is restored with its memory

## As 0.4.1 left it

A server that has never restarted is taken to have its history. One that is put back from a snapshot of its memory has the same start time. Freshet looks at its log files first, and stops if they lack the last commit or end before it. So this passes only if the slot is gone, the log has passed the old end, and that part of it has been recycled, all before Freshet connects again. `wrong/machine-restored-with-its-memory-passes-unnoticed` shows it, with a faked clock for the start time.

That is just how a server looks whose slot was invalidated by `max_slot_wal_keep_size`, which is promised to cost only a snapshot.

**Tried in code:** stop whenever there is no other proof, by taking `vouchesFor` out of `Continuity.proves`. In one run each:

| Case, with the log recycled while Freshet could not log in | The source |
| --- | --- |
| The script's restore | stopped, as it should |
| No restore, and the slot dropped | stopped, where a new snapshot is promised |
| No restore, and the slot invalidated | went on. By reading it too stops if the slot lacks the last commit, which is confirmed up to 250 ms late. |

A quiet source's last commit is nearly always recycled, so there any dropped slot would need an operator. And without the stop no row is wrong: the views equal the server's tables. So that was undone.

| Tried on paper | Why not |
| --- | --- |
| `pg_xact_status` of the last commit | A server that is taken back gives that id to another transaction. |
| `pg_xact_commit_timestamp` | It is off by default, and needs a restart. |
| A row or a sequence of Freshet's own that rises | Freshet may write to no table, and may have only a standby. |
| Counters such as `pg_stat_database.xact_commit` | They have passed their old values too by then. |
| Commit and roll back a random pattern of savepoints now and then, and look for it with `pg_xact_status` | Every primary would get these writes for ever, and a restore to after the last pattern would still pass. |

## Why that was wrong, and what was done

"No row is wrong" missed the promise: a source must stop if commits that views have shown are erased. A start time was taken for proof, and it is none. So where nothing else tells the two cases apart, the source now stops.

Taking `vouchesFor` out altogether would also have stopped sources that Freshet had been watching all along: a quiet one whose slot is dropped, a standby that is built again, or a busy one whose
publication is altered on a host that allows no physical reading (its slot is up to 250 ms behind). Two proofs keep those going.

- **A session that has lasted.** A restore breaks every TCP connection that has carried anything since the machine's snapshot, and a lookout asks four times a second. Each `Sighting` names its lookout's session. `Servers.noteProven` records that a
  stream, a new snapshot or a comparison of logs found the history during that session. The logged runs count only together with that. So after an election each server's log is compared once more.
- **The digest from the snapshot.** A source with no commit since its snapshot had nothing to look for in the log's files. Its tables' witness has a digest of the log at that place, which now counts.

I first meant to compare times: the session must be older than the stream's end. That end is noticed late, and can come after the lookout has connected again. It also says nothing of a primary behind a standby.

**Cost.** If a slot is dropped while Freshet is away, or is invalidated without having confirmed the last commit, and that commit's log is recycled, the source needs `RESYNC`. A busy source whose cluster is
down until `max_slot_wal_keep_size` is reached will usually be that case. `PostgresRestoresTest` had pinned the opposite, and now has both halves.
