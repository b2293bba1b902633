# A request is blamed for leaders that live

Found by `DemoTest`, `LumenTest` and `MemoryTest` on a busy machine, and by a tester.

**How it showed.** With no fault, creating 600 views gave `57P03`, "the controller was lost twice while it had this request". An update of [a huge row](huge-row-unseats-its-primary.md) got the same from its source.

**Cause.** So that a request that kills whoever runs it is not taken to every voter, a writer gave it up after two leaders. It counted leaders that had only been slow.
On 10 busy cores, the first 600 views held two controllers up for 550 ms each, and voters elect after 350.

**Fix.** Every member greets a new link with an id of its run. A leader that answers again with the same id can't have been killed, and isn't counted (`Tenures`).
A request that only unseats leaders is still given up, after six.

A tester then paused the gateway through the second election too, and 5 of 14 writes were still refused: it heard the winner first, and closed its other links.
So a writer with a suspect now asks the others, and waits 200 ms for them. The tester's script, `stalled-gateway-blames-leaders-that-live`, then had 0 of 14.

**Tests.** `LeaderWriterTest.aRequestGoesOnToNewLeadersWhileTheOldOnesLiveButNotForEver` and `aRequestIsNotBlamedForLeadersThatGreetOnlyAfterTheirSuccessor`, both seen to fail without the fix. `aRequestIsTakenBackOnceTwoLeadersHaveEndedThoughTheyAreBack` and `BigStatementsTest` keep the old rule for deaths.

**Cost.** One more frame on each link to a voter. A request that stalls every leader now causes six elections, not two. After two real deaths during one request, that writer's other requests wait 200 ms more.
