# A machine that never returns

`replace` was already safe: a new voter starts empty and hears from both others before it votes, and they refuse the old address. So doing it unasked is only a matter of when and where.

| question | choice | rejected |
| --- | --- | --- |
| What is lost? | Each voter or replica that is silent for the time | Whole machines. A dead disk under a live agent would never count. |
| Who says where there is room? | Each agent offers its machine to the controller's voters | The layout in the controller's file, which may be old, and doesn't show that anybody would start the node. On a cluster without agents, a move would only shut out a voter that was about to return. |
| With no machine left in the zone? | Wait | Two voters in one zone. Nothing moves them back, so the next zone to fail would stop the group. |
| How long? | 15 minutes, in the leader's own rounds | Logging the time, so that a new leader need not start again. Waiting longer is always safe. |
| Gateways? | They stay | Removing one that is cut off lets the others grant its sessions' advisory locks again. |

## What the simulation found

The simulator now has two machines under one name, and reaches whichever the caller's file names. The old nodes come back paused, with their disks or empty, and are never told to stop. No answer was wrong.

When two machines went in turn, some views stalled in one seed of twelve. Both replicas had moved, and three workers had not heard. Their informants were on the lost machines, they
drew the same dead one again, and each try waited longer. A worker whose orders name a later epoch now asks the leader for it.

## On a running cluster

`bench --scenario machine-gone` at a tenth of Lumen, with four agents on one busy host and 10 s of patience, one run at `dc6c2021`: seven nodes moved, and no answer was wrong.
Freshness was 1.3 s at worst when the machine fell silent, and 0.53 s afterwards. Requests that the driver had on the silent gateway waited until it died, since the driver has no timeout for them.

At full load, on 11 virtual machines with 30 s of patience, one run at `ed8b623a`: the machine of the `shipments` primary, two other voters, a replica and a worker fell silent for 78 s, and then came back.
Its voters and its replica were placed elsewhere. Freshness was 868 ms at worst, a commit waited 1.03 s, and all 116 recomputed answers were right.
