# A restart never ended where nodes get the same pid

Script: `hang/restart-never-ends-where-nodes-get-the-same-pid`. Found by a tester who had not written the code.

**How it showed.** With each node in a pid namespace of its own, as in containers, `freshet restart` waited for its first batch for good.

**Cause.** A node counted as restarted only if its pid had changed. `restore` of such stores went by the same rule.

**Fix.** Each node draws a number as it starts, and commands wait for that to change.

**Test.** `SteeringTest.seesARestartThatKeepsThePid`.

**Cost.** One more request in the admin protocol. The others are unchanged, so `status` still reaches a release's nodes.
