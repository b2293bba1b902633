# Machines that are slow but answer

Every detector looked for silence. A node that answers within 100 ms and does a tenth of its work passed them all.

## Injecting it

The faults had to work without privileges, wherever a node runs. `netem` needs root, and the kernel at hand lacked it.

| fault | how | what it leaves out |
| --- | --- | --- |
| `slow-disk` | A sleep after each sync | Slow reads and writes, and RocksDB's own syncs |
| `slow-cpu` | A child stops the process for 90 ms of each 100, as a quota does | Competing for a core, which the meter counts too but no run has tried |
| `lose-packets` | A socket filter drops packets before TCP sees them, so real TCP recovers | A connection's first packets, and clients' links |

Before any remedy (`a384bcf9`; a quarter of Lumen on a busy machine, one run), with every leader, a replica of each source and a holder sick for 20 s:

| | worst freshness | commits | leaders that moved |
| --- | --- | --- | --- |
| Disk | 345 ms | unharmed, since the two followers make the majority | 0 of 6 |
| CPU | 2,751 ms, throughout | 60% of the rate, and 10 s behind by the end | 0 of 6 |
| Loss | 984 ms | p99 over 200 ms in nearly every second | 0 of 6 |

## What to measure

| option | why not, or why |
| --- | --- |
| The lateness of a leader's pulses | A leader in a bulk load is late too, and its successor would be. Not built. |
| Lag alone, as standbys already use | It takes a lease after a second, gives it back after 15 s, and knows nothing of leaders. It stays, as a last resort. |
| **Wall time over CPU time, compared with peers** | Chosen. It doesn't rise with a node's own work, so a leader can be compared with a follower. |

A figure is the median of nine samples, so that one pause counts for nothing. Loss is the median over peers, since one bad peer spoils a link at both ends.

**Wrong guess: a crowded machine slows all its processes alike.** At a load of 140 on 32 cores, two healthy workers were found sick within two seconds, at 19 and 16 times, while their
idle peers were quick. The kernel shares by session, and a collector's pause stretches with it. The meter now excuses pauses for collection, a loop's own reads from the disk, and, where the whole cluster is on
one crowded machine, waits for a core.

**Wrong guess: a sync can be timed when it ends.** With small segments one wait spanned ever more syncs, and the simulated leader never had three samples. A sync under way now counts.

## Handing over

Resigning would cost a beat and an election that the sick node could win. The leader instead stops its log until a follower has all of it, and tells that one to stand. A new leader is elected
20 to 150 ms after the decision for disk and loss, and up to 400 ms for CPU. A starved leader then took several tenths of a second to close its sessions, so it now warns clients first.

In 2 of 120 simulated runs with loss, the leader lost its followers before any diagnosis, and won the next election. One that has seen losses now stands last.

If leading is what makes a node seem sick, the lead would go round for ever. So a former leader refuses it for 30 s, doubling. That is lifted if it is still sick as a follower,
or two real faults in a row would leave no heir.

## Replicas

The first test bounded the views' lag, and measured nothing. Over 12 seeds lag was 84 ms where no step waited over 1 ms for a replica, and 46 ms where steps waited 87.
Bounding the wait itself failed five of them: a reader with no read pending at a heartbeat never heard that its replica was sick.

## The subscriber that was stuck for 83 s

TCP does that by itself. Sockets dropped a share of their packets for 55 s, 30 of each kind. These are the worst seconds from the end of the loss to the next data, in one run of each build:

| lost | plain sockets, two runs | subscribers of `24e90e26` | with the wait capped at 3 s |
| --- | --- | --- | --- |
| 5% | 0.0, 0.1 | 0.1 | 0.1 |
| 50% | 22, 11 | 26 | 3.0 |
| 90% | 24, 25 | 20 | never |

The sender doubles its wait at each loss, so a stall can be as long as the trouble before it. The original run was not repeated, and 83 s was not reached here.

Capping the wait on clients' sockets was tried, with the script, in `dc6c2021`, and taken out. The kernel counts tries, so it gives a connection up after half a minute and not 15, and a client that only
listens never finds out. `TCP_USER_TIMEOUT` would mend that, but would also end a client that has merely stopped reading. Links between nodes have keep-alives at both ends, and keep the cap.

Clients' sockets now have both, and lose both while they stand still (`ClientResends`). Every few minutes the gateway asks the kernel whether a socket is waiting to send. One that is, twice in a row, gets the kernel's own rules back, whether its client
is away or has stopped reading. So the limit of 15 minutes ends nobody whom the kernel would have kept. Not chosen: a limit of weeks with our own check, which would leave closed sockets resending for as long; and capping only once a socket is seen to resend, which means asking
about every socket every second or two.

## At full load

Full Lumen on 32 cores, one run each. Every leader moved, and no sampled answer was wrong.

| fault | commit | worst freshness | also |
| --- | --- | --- | --- |
| Disk | `1cae6398` | 1,097 ms | Commits took hundreds of milliseconds for 11 s, probably on the heirs' cold code. Staying was not tried at this size. |
| Loss | `1cae6398` | 780 ms | |
| CPU | `1cae6398` | 2,585 ms | |
| CPU, with the earlier warning | `f0b0cb13` | 1,468 ms | Leaders moved in 0.7 to 1.2 s. A commit waited 1.4 s. |

The first three shared a run with a busy host and `status` every 2 s, so the last row's gain is not all the change's.

## A gateway's crowd

`node-loss` reached 1,233 ms at `1cae6398`, when the gateway was killed. In a smaller trial the survivor's client loops spent 2 s on 6,000 logins and plans, about 0.6 ms each,
while its own subscribers waited on the same loops. `Arrivals` now lets them in four at a time. Its gain has not been measured: one trial of a looser pace, on a crowded machine, was worse (7.7 s against 2.1, moved subscribers included).
