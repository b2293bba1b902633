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

## Beside a tenth of Lumen: a miss

`testing/kubernetes/run --lumen 230` at `ab3b0fa5`, once, on 32 quiet cores, with three workers of 4 GiB and three gateways. No answer was wrong, and no acknowledged row was lost.
The small client's view was at most 0.90 s old in the update, 0.24 s in the losses and 0.33 s in the resize. **But Lumen's worst view was 14.5 s behind**, about 40 s into the measurement, which was during the update, and a commit waited 2.7 s.
The run is void, since the driver was 64 ms late. We have not traced the stall. Its length is about that of a fill, so the first guess is that a group lost its holder and its standby to two restarts in a row, and that
the controller's word for *settled* is not enough for `/readyz`.

The trial's client had a mistake of its own: it took a lone `SELECT` to wait for the session's commits, which only one in a block does. It had passed by luck.
