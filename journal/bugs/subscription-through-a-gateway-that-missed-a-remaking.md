# A subscription got `42P01` for a view that had been made again

Script: `promise/subscription-through-a-gateway-that-missed-a-remaking-gets-42p01`. Found by a model testing the core.

**How it showed.** Through a gateway that had been cut off, a new or resumed subscription was told that its view was dropped, though the name had never stood for nothing.

**Cause.** It was bound by the old catalog. A failure in its first second binds it again, but after that the client has been told that it is running.

**Fix.** A subscription that has given no line waits for the catalog that has the drop. If the name stands for another view there, it ends with `72000`, so its client comes back.

**Test.** `RenamingSimulationTest.aSubscriberThatCameToAGatewayWhichMissedADropIsToldWhetherToComeBack`.

**Not chosen.** Binding it again in place would spare a new subscriber the error, but its columns have been described by then, and may differ.
