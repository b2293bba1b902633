# A slow `status` called live nodes down

**How it showed.** Given 50 ms of every second, `freshet status` exited with 0 and listed healthy nodes with `"up": false`.
The checker once failed on an overloaded machine because a status named no leader of the controller, which may have been this.

**Cause.** A node counted as down after a second of the clock, whether or not the command had run for long enough to open a link and ask.
Every command that looks at which nodes answer had the same wait: `down`, `replace`, `go-on`, `backup`. Two more of the kind were found by reading.
In a cluster of over 100 nodes whose roll was not read in time, only 100 were asked and the rest called down. And a node that joined the
membership just after the questions was listed as down, unasked.

**Options.**
- Exit non-zero when the command was slow. Honest, but an overloaded machine is when `status` is wanted.
- Ask again with a whole new timeout. A paused node would then cost a slightly busy machine two waits, out of 3 s.
- Count the wait in ticks of the command's own loop, 10 ms each, which are missed while it doesn't run. This was chosen (`Patience`).

**Fix.** A node is silent after 100 ticks, or after 60 once the command is late, since a busy node takes 500 ms to say so. A refused
connection still counts at once. A question that may have timed out by the clock is asked again. `status` asks every node that it lists.

For the 3 s: the longest chain was the JVM's start, the membership, a login, the gateway's own second of waiting for silent stores, and
400 ms for the other gateways. The login no longer waits for the membership, and the last wait shrinks to 200 ms once the command is late.

Old and new commands in turn on one cluster, at a load of 90 on 32 cores:

| | before | after |
| --- | --- | --- |
| Nodes called down by a command that is stopped ten times, two runs | 10, 9 | 0, 0 |
| Seconds with a gateway and three stores paused, five runs | 3.29, 3.64, 3.61, 3.25, 2.95 | 3.57, 3.10, 3.25, 2.88, 2.64 |

**Tests.** `PatienceTest`, and `RepairTest.aStatusThatSeldomRunsCallsNoLiveNodeDown`, whose steps gave the table's first row.
No test has a cluster of over 100 nodes with no roll.

**Cost.** A starved `status` is late instead of wrong. With three times as many runnable threads as cores, it can still miss 3 s.

## Keeping the 3 s

A gateway that had said that it was ready was waited for up to 15 s, even if it then stopped. That wait now ends 2.5 s after the JVM's start, unless the command's own machine is short of CPU.
The command also reads only its own options, and loads its libraries side by side; neither was timed by itself.

At full Lumen on a quiet machine of 32 cores, with the launcher and the archive of classes, 57 calls in two runs of the code of `1cae6398`:

| | calls | seconds |
| --- | --- | --- |
| During `node-loss`, with a node dead | 12 | 1.2 to 2.4 |
| A gateway, a whole shard and a voter of the controller paused | 2 | 2.57 |
| The rest, many with ten nodes sick | 43 | 1.1 to 2.87 |
