# A stopped Freshet must not fill a server's disk

With the cluster down, a primary kept 656 MB of log for the slot against a `max_wal_size` of 64 MB (`promise/stopped-cluster-keeps-a-primarys-log-without-bound`). The guide had a warning in bold, and the README's recipe didn't follow it.

| Option | Verdict |
| --- | --- |
| A notice | Scripts and drivers drop notices, and the harm is to the user's database. |
| A temporary slot | Every election would cost a snapshot. |
| Have Freshet set the limit | It needs a superuser, and applies to others' slots. |
| `idle_replication_slot_timeout` | Only PostgreSQL 18 has it, and it bounds time, not bytes. |
| Refuse a server without `max_slot_wal_keep_size`, unless the statement says `unlimited_slots 'accept'` | Chosen. It takes a reload, and no restart. |

A primary behind a standby has no slot of Freshet's, but is checked too, since a failover changes the roles. `ALTER SOURCE` checks only new addresses, so that changing a password never fails for this.

An export must load again. To write the option into every export would switch the check off for everybody who deploys from one. So the catalog records whether all servers had a limit when they were listed, and the export
has the option only if not, or if that is unknown, as for a source of 0.4.1. A restore copies the definition, and checks nothing.
