# Changing a cluster while it serves

The cluster was a file read at the start, and a view's shard was its name's hash modulo the number of shards. Nothing could join.

## Who says who the members are

| option | why not, or why |
| --- | --- |
| Expand the hand-written layout on every machine, the same way | An edited layout expands differently. Three new machines with the edited file could have started a second copy of a source's voters. Rejected on paper. |
| Every node watches the controller's leader | One more link from every node to one, and 60 KB for each of 1,000 nodes after each change. |
| **A command places nodes and proposes them; the log orders memberships; a tree spreads them** | Chosen. Any copy of the file with the secret and one live node in it is enough. |

Two consumers could not wait for the tree, whose informant may be paused for 2 s. A gateway that doesn't know of a handover stalls its
views, so it hears from the leader. A worker that builds a run under an old map would never fill a view's new shard, so orders name an epoch. Sending the
membership itself with the orders would have cost the leader 60 MB at each failover.

The agent first had a port, for `restart` and `fault kill`. It has none now: the node is asked, and its exit status tells the agent how long to wait.

## Moving a view

Copying a view from shard to shard would need a second way to write to a store. Building each group again, by runs that publish to both homes, needs none,
and costs one fill of each group. That is the price of adding a shard, and it is why shards draw lots for names: with a modulus nearly every view would move.

Letting gateways switch whenever they hear is wrong, even if both homes are current: one gateway can read the old home a step ahead of the new, and
the next read goes back. A floor taken from the controller's last moment is safe, but a view whose source is cut off never reaches it. So the old home closes first and
says exactly how far each view got. Its tombstones go along, or a view that was dropped and made again would accept its predecessor's frontier.

The simulation found no fault in this protocol. Changing the simulation's random draws did expose an old one: a slow holder that saw the report of its lost lease
before the refusal took the lease straight back, and the standby then kept its truce, for ever.

## Replicas with many readers

Each reader parsed and hashed every change to find its own. One replica's CPU for each change, with that many readers splitting the keys, on a busy
machine (entries of 50 updates of 12 columns, 4 of them selected, 20 entries a read, without the network):

| readers | 1 | 4 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- | --- |
| each scans, ns | 188 | 188 | 330 | 778 | 3,360 |
| one shared index by hash, ns | not used | 200 | 276 | 257 | 534 |

What still grows with the readers is a search in each entry, and a message for each step.

## Moments over many sources

No change was needed. Simulated, with one source answering up to 100 ms late and the others within 1 ms, 5.6%, 7.4% and 8.4% of another source's commits met a hold
with 3, 9 and 30 sources. No hold waits for the slow one, which is asked first in attempts of its own.

## Restarting a gateway

The first rolling restart ended a gateway like any node. With two, all clients then fell on the one that had just restarted: on an overloaded machine no commit got through for 2 s,
and subscribers were back after 4.96 s. A gateway now lets its clients go over 10 s first.
