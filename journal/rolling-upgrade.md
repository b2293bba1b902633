# Upgrading without a stop

**The problem.** An upgrade stopped every node and filled every view again: 92 to 221 s for a million rows, on a busy machine. Even new time-zone data hid every view.
Whatever ships first is the old side of every later upgrade and can't be mended then, so most of the work is in how this build behaves beside one that doesn't exist yet.
[Versions](../docs/internals/versions.md) describes the result. Of the options below only the chosen ones were built. The others were rejected by reading.

## Where a version takes effect

| Option | Verdict |
| --- | --- |
| Serve each protocol at two versions, and call the one that the cluster names. This was the first design. | Every link would have to open again at the raise. Log entries and checkpoints travel as bytes inside other messages, so it says nothing of what reaches a disk. |
| Every replicated group logs the raise, so that its voters switch at one entry. | It is needed only if applying a command depends on the version. A new behaviour can be a new command. Replicas, workers and gateways have no log for it anyway. |
| Each node switches when the membership reaches it. | A follower can get a new entry from its leader first, and store it under the old stamp. The old build would then open that folder. |
| The version in the handshake. | Links outlive the raise. |
| **An empty frame on each link, ahead of the first message at a higher version.** | About 50 lines. The version is causally ahead of every byte, so stamps, refusals and "may I pass this on?" all follow from it. It costs a volatile read for each message. |

A new field could have been left out silently before the raise. The codec refuses to write it, since a request without its new condition is a wrong answer.

The command asks every node before it raises, and the controller checks only itself. No check can exclude a node that goes back just then, so safety can't rest on one:
that node stops, and catches up under the new build. A version that is typed into a cluster file, or comes with another cluster's folder, spreads as a logged one does.

## Runs

Ranges compared a hash of their operators and of some sample keys. That misses a change in how rows are routed or laid out, which is just what the second build has.
They now compare a hash of the build's classes, and the controller seats each run on one build. That leaves the whole dataflow free to change without a version.
A run can be narrower than it was until its other workers have restarted. The earlier name of a build had its path and time, which differ between machines.

## Agents

| Option | Verdict |
| --- | --- |
| The old agent starts nodes from the new class path. | They would get the old release's JVM options and JDK. |
| The agent ends, and its supervisor starts the new one. | It fails without a supervisor, and in a container every node would die with it. |
| The launcher stays, and starts the agent in a loop. | The supervised pid would be a shell's, and signals would need passing on. |
| **`execv`, once `agent --check` of the new release has passed.** | The pid and the children stay. The new JVM must reap those by `waitpid`. |

## Meanings

The old definition must stay fresh while the new one fills, so one process computes two meanings at once. For functions that is easy: a plan names `round` or `round@6`.
Zones are harder, since any text in the data can name one.

| Option | Verdict |
| --- | --- |
| Keep a view's rules in its definition. This was the first design. | A view that takes zones from its data needs all 600. |
| Switch the process's rules at the raise, and freeze the views that they change. | Those would be stale for their whole fill. |
| A scoped value for each run. | It must follow the work to every pool thread, and doesn't reach a replica's filter. |
| **Write the version into the zone of the types that need it, when a view is compiled.** | Types already carry the session's zone to every such call. Stored plans don't change, and a build with no earlier zones does nothing. |

To tell whether a view changes, its new plan is compared with the stored one. Binding it at both versions and comparing those would spare a view whose table has gained a column.
But it would miss a correction of the binder that nobody thought to give a version, and the view would stay wrong.

ICU's collations can't be had twice in one build. The guard pins their version, so new zone data has to come without them, or with a stop.
Nothing can see that a function's body has changed. If that slips through, the check at a takeover finds that the rows differ.

## What the second build found

- The check of `@Since` wrapped a field's shape, and so hid that it may be null. The new build could not read any old log entry: `Stored lacks a field`. No test within one build had shown it.
- The old build restored a backup of the new version. A backup now has the version that held when it ended, and that is checked first.
- Gateways planned 600 views on the loop of the controller's client, 100 ms at a time, and each slice was a change of the catalog. The 24 views that changed went through
  at least 15 groups, the raise took 23 s, and freshness reached 1.4 s. That was at a fiftieth of Lumen on a busy machine. Off the loop and 200 at a time, they take 4 groups.

The guard was run with the second build's classes. Its version 5 is this build's, line for line, and its version 6 differs in just the patched records and function.
Without its line for Tokyo, version 5 fails.

One upgrade over a PostgreSQL source, under a writer, had ten views. Those with an enum, a join, JSON, `now()` and a renamed column were kept. The ones with `round` or Tokyo were replaced,
with a reader of theirs, and so was one whose table had gained a column. The five whose answers were compared were right.

## Measured

```sh
scripts/next-release /tmp/next
/tmp/next/freshet bench --scenario upgrade --from-release . --check-every 200 --warm-up 15 --seconds 10
```

This is Lumen at full size, on 32 vCPUs that ran nothing else. Each row is one run, and no checked answer was wrong.

| | freshness p99 | worst | clients that moved | slowest commit | the restart took |
| --- | --- | --- | --- | --- | --- |
| `rolling-restart` at `38105ffe`, [before 0.3.0](bugs/rolling-restart-puts-views-behind.md), twice | | 0.87 and 0.76 s | 1.40 and 1.32 s | 2.4 s | 363 and 350 s |
| `upgrade`, with the planning just moved off the loop | 131 ms | 0.45 s | 1.41 s | 4.3 s | 297 s |

The raise took 4 s more, with a worst freshness of 0.35 s. Just the 24 views that call `round` were computed again. The worst second of the run was that of the controller's election.
The driver waits 2 s after a lost connection, so the slowest commit probably lost two. [No fault was found](bugs/commit-is-slow-in-a-rolling-upgrade.md) in the cluster.
A full-size run checks only 58 answers. The run at a fiftieth checked 7,145, with every view, and none was wrong.
