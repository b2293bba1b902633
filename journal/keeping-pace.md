# How a job in PostgreSQL keeps pace

PostgreSQL sends an open transaction at 2.5 to 5 µs a row, and a `DELETE` writes faster than that. The backlog grows with the job, and small commits queue in it. Nothing on Freshet's side can help, so the job has to wait now and then.
It needs to learn, inside its open transaction, how far Freshet is.

| channel | verdict |
| --- | --- |
| The slot's `confirmed_flush_lsn` | It needs nothing new. But the slot may be on a standby, and it says nothing of drafts or shadows. |
| A table that Freshet updates | A job above `READ COMMITTED` would never see it change. |
| A sequence, as the hold has | Setting it writes to the log, which moves the position that it reports. A second sequence would have to say that somebody waits. |
| An advisory lock whose key is the position | Each look reads all of `pg_locks`. |
| **The probe's `application_name`** | No write, no privilege and no state. One function serves every source of a database. Any role can imitate the name, which can only change how long a job waits. |

The probe asks every 2 s whether the function is there, and otherwise leaves its name alone.

**The schema is `freshet_pace`, not `freshet`.** The manual's role is `freshet`, and a schema of a role's name comes first in its search path. A sink with that role would have looked for its tables there.

**What "taken" means.** The stream's position passes a draft's rows long before they are logged, since drafts use only the slack. Asking the decoder for its backlog would need a path through five classes.
But a job that waits writes nothing, so a draft that has stood still for 150 ms is level. Beside a second job that keeps no pace, a call lasts until its timeout.
