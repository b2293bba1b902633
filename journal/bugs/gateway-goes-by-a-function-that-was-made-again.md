# A gateway went by a function that had been made again

Script: `wrong/gateway-goes-by-a-function-that-was-made-again`. Found by a model testing the fixes of names.

**How it showed.** A gateway that had been cut off computed later commits with a dropped function, or read a view that a namesake had come before in the search path.

**Cause.** Only views' full names counted as names that can pass.

**Fix.** So does a function's name that was used before or has a namesake, and a view's that has a namesake in another schema. They are [marked as passing](../passing-names.md), and refuse no frontier, since viewpoints see to that.

**Test.** `RenamingSimulationTest.aGatewayThatHasMissedANamesakeDoesNotGoByTheOldOne`.

**Left**, by reading. A view and a table that come before each other, a function that comes before a built-in one, and a drop that uncovers a namesake.
