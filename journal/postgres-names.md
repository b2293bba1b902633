# Following the server that a name means now

## The problem

A source's servers were known by their addresses, and sessions were taken to lead where earlier ones had. Three scripts showed what that costs.

| Script | What 0.4.1 did |
| --- | --- |
| `wrong/moved-name-leaves-views-on-the-old-primary` | The old primary stayed up, read-only. 90 s later a fresh moment still lacked the new row, with a `lag_ms` of 54. |
| `hang/switchover-behind-one-name-leaves-a-source-on-the-demoted-server` | It came back as a standby, and the views stood still for good. |
| `wrong/reader-endpoint-over-two-standbys-leaves-stale-rows` | The stream came from one standby and the copy from another, 8 s late. The sum stayed at 1092, where the primary had 1860. |

Three places had each compared start times by themselves, and the copy had not. That was the second bug of the kind, so the check moved to where sessions are opened.

## Options

| Option | Verdict |
| --- | --- |
| Only shorten the JVM's cache of addresses | Needed, but a session that was opened a moment too early lasts for ever. |
| Look the name up, and compare with the session's address | Blind to HAProxy, a Kubernetes service or a load balancer, whose address stays while new connections go elsewhere. Kept for when a login fails. |
| Log in anew, and compare start times | Chosen. It sees whatever a client would. It costs a login and one query each second, for each server, and another from the controller. |
| Log in for every moment | No window, but tens of logins a second, and the name's own lifetime is a window anyway. |
| Have capture tell the controller which run is the primary | A new field, and no help while capture can't reach the primary. The controller's line has its own watch instead. |
| Leave a server as soon as a login fails | A full server or a changed password would stop a stream that works. |
| Check only that a copy's server has replayed far enough | Mends the script, but entering rows, savepoints' outcomes, spare slots and digests had the same hole. |

## What else it took

- **A balancer over several standbys** would be followed in turns, with a snapshot and a slot on each. `CREATE SOURCE` logs in ten times, and refuses it. Later, `Alternation` takes an address that comes back to a run that it has
  left within 10 s for such a one. A restart never leads back to an earlier run, so it is not mistaken for that.
- **Two addresses of one server.** A reader endpoint leads to the primary while there is no standby. `SpareSlots` told servers apart by address, and would have dropped the slot that was being read.
- **Look-ups on the loops.** With addresses kept for 1 s in place of 30, a slow name server would have held the nodes' loops far more often, since Netty resolves on the calling thread. Links now resolve on other threads.

## What remains

If a balancer moves to a server that refuses Freshet's login while the old one keeps its sessions, that looks like a full server, and Freshet stays. It is the same assumption as for any promotion: the old primary is fenced.
A slot on a server that no address leads to any more is not dropped, since a name that wavers would destroy the only way on. `max_slot_wal_keep_size` bounds it.
