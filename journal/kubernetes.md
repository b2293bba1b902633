# Running on Kubernetes

**The problem.** There was no chart, and a rolling update that trusted the gateways' `/healthz` stopped writes for 43 s. The options were weighed on paper, unless they have figures.

## Who writes the cluster file

| Option | Verdict |
| --- | --- |
| An operator | A second program to keep, for what `apply` does already. |
| A job that runs `init`, and stores the file in a secret | The job needs the right to write secrets, and a client of the API in the image. |
| The chart renders the file | The placer, written again in templates. |
| **Every pod runs the same `init`, with the secret from outside** | Chosen. Any old copy of the file already worked, so the founding one does too. |

That file must be the same for ever, so it has the least layout, and a hook then applies the real counts. It must also be safe in the middle of an upgrade: a pod that lost its volume would write the new build's version, and its first link
would raise the cluster under nodes that can't follow. So it is written at the build's *earlier* version, and the hook raises a new cluster as it does an upgraded one.

## One stateful set for each role, and not for each zone

With a set for each zone, Freshet would know its zones. But Helm updates all sets at once, which takes down three voters of three. With one set of three data pods, kept apart by anti-affinity, Kubernetes itself goes one at a time, and
machines are zones. The price: the data pods are always three, and workers' zones are unknown.

## What ready means

One probe both paces an update and picks a service's endpoints. For pacing it should ask about the whole cluster: has every view its standby again? For endpoints it must not, or one lost worker would empty every service.
So the wide question is asked only after one of the machine's nodes has started, until it first holds. A pod whose file is the founding one may not know of its own node, so it first hears the membership from the controller.

On `SIGTERM` the agent doesn't wait for stand-ins. That would make every stop of a whole cluster take the full grace period, and the probe has already paced the update. A leader that is told to end now uses the handover that sick leaders had.
We didn't time that against the election which closing its links caused before.

## The trial

A real API server and controllers, with 250 lines in place of the kubelet. With one small client, on 32 cores with a load average of 50 to 80, one run each:

| | took | the view at its oldest |
| --- | --- | --- |
| Install | 11 to 21 s | |
| All seven pods replaced | 101 s | 1.25 s |
| A data pod and a worker lost with their volumes | 30 s | 0.37 s |
| A worker added and removed | 51 s | 0.73 s |

**Its first run found a bug of the launcher's.** The archive of shared classes had been made before the release was mounted at its path. The JVM accepts such an archive, but its classes then have no code source, and every node
died when it was first asked for its build. Whoever moved an unpacked release would have met that. The archive's name now depends on its folder.

## Beside a tenth of Lumen: first a miss

`testing/kubernetes/run --lumen 230` at `ab3b0fa5`, once, on 32 quiet cores, with three workers of 4 GiB and three gateways. No answer was wrong, and no acknowledged row was lost.
The small client's view was at most 0.90 s old in the update, 0.24 s in the losses and 0.33 s in the resize. **But Lumen's worst view was 14.5 s behind**, about 40 s into the measurement, which was during the update, and a commit waited 2.7 s.
The run is void, since the driver was 64 ms late. Its length is about that of a fill, so the first guess was that a group lost its holder and its standby to two restarts in a row, and that
the controller's word for *settled* is not enough for `/readyz`.

The trial's client had a mistake of its own: it took a lone `SELECT` to wait for the session's commits, which only one in a block does. It had passed by luck.
A second reader found that change sound, since a lone read had never been promised that. It did leave the lone read unchecked at the end, so that now follows the block's, and must not be older.

## Looking for the stall

**The first guess found no support.** A second run, with a load average of 150 on 32 cores, stalled twice for 10 s. The nodes' logs show a holder for every group throughout, and no worker had stopped in the 20 s before the first stall.
`/readyz` was left as it was. In both stalls the count of late views grew as a draining gateway let its clients go, and the oldest aged more slowly than the clock: a queue of clients, and not a stopped view.
Each fell together with the start of a data pod's eleven JVMs. In the same cluster, two gateways restarted by themselves, the second onto the cold first, left views 0.56 s old at worst. So those two stalls look like a lack of cores, and may not be the quiet run's.

Reading the path of a client that is let go found three faults in names. The trial's Lumen calls the gateways' pods, and is itself a `freshet` command.

| Fault | What it does | Now |
| --- | --- | --- |
| Only nodes kept addresses for 1 s. Commands and agents had the JVM's 30 s | On a quiet machine gateways stop 30 s apart, so a client can be sent to the last one's old address. Nothing answers there, and Lumen's clients have no time limit on a call | Every process has the short times |
| Every process kept the lack of an address for 10 s | A pod that starts while another is away can't reach that one for 10 s | 1 s |
| A call to an old address waited for its caller's time limit | | It is given up when the name moves |

With those mended, the same trial on 32 quiet cores had Lumen's worst view at 0.77 s in the update, 0.37 s in the losses and 0.13 s in the resize. The first fault is the likely cause of the 14.5 s, but the three were not timed apart.
That run was stricter too. The steps had begun during Lumen's warm-up, so the first three pods' restarts were never measured.

## A slow name server

Look-ups had been moved off the loops, but each new link still waited for its own. With look-ups of 5 s, a write took 5.3 s to show. The JVM's stale cache doesn't help there: it serves the other threads, while the first to ask waits.
`HostNames` gives the name server 50 ms, and then answers with the last address. That is safe because a link proves whom it has reached. The slowest of 597 writes then took 0.2 s, on a busy machine.
Netty's own DNS client was not tried. It would not block either, but it would still wait, and it doesn't go through the system's resolver.

## Drawn steps

`--seed 1 --draws 10`, on 9 cores of a machine with a load average near 200, lost no row and gave no wrong answer. The view was 1.65 s old at worst, in an update.

A user's trial found that `backup.restoreFrom` with a secret that was there already founded an empty cluster, and served it. Only a new secret got the `history` that makes pods wait. The chart now refuses that.
To add a history to a kept secret was rejected: the old volumes may be there too, and a history that is used twice repeats its positions.
