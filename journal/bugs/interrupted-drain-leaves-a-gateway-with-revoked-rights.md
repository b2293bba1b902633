# An interrupted drain left a gateway with revoked rights

A model testing the operator's tools found it. 0.4.0 has it too.

**How it showed.** `drain` of a cut-off gateway was interrupted. The controller took the gateway out after 15 s, and `REVOKE` then no longer waited for it. It served on, with the old rights and its locks.

**Cause.** The command let a gateway go unheard if it ran from the command's folder, since it could stop it. But it stopped it last.

**Fix.** It stops such a gateway first, once the controller has not heard from it for 15 s. If no controller can say, it refuses, and stops nothing.

**Test.** The script of this name, and `StandInsTest.aGatewayThatIsCutOffIsStoppedBeforeItDrains`.

**Cost.** That drain takes 15 s longer.

**The rest of it.** A gateway that was cut off between its last heartbeat and the word of its drain, while the command was interrupted too, still served on. Now the controller takes one out only after it has
answered a later version of the catalog, which an empty change asks for (`DrainingGateways`). A stopped one is taken out by the command.
