# A timeout decided that a source had lost nothing

Scripts: `lost/source-forgets-a-commit-while-its-witness-is-paused`, `lost/source-forgets-a-commit-of-a-moment-while-the-controller-is-away`. The manual described both. A model testing what was only suspected showed them.

**How it showed.** Two voters returned on old folders. The table was read without an acknowledged row, and a new commit took its position.

**Cause.** A source in doubt waited 2 s for the gateways. And after 1 s without the controller it took the word of replicas that had never had the commit, beside gateways that had restarted and forgotten it.

**Fix.** It waits until every gateway has testified or left. Without the controller it also needs every gateway to have run since a trusted primary answered it. Replicas then vouch for all that views have read, and gateways for all that clients were told.
A source that has never served waits for no gateway, which the controller knows by having no bookmark of it. An empty log is not enough, since an old copy may be empty. Nor is a missing bookmark, as a model testing this showed: the controller gives one up after a loss, and may have none of a source that no view reads. So the log must not have ended a doubt before, either.

| option | why not |
| --- | --- |
| Always wait for the controller | It gives up writes without the controller in a case that can be proved safe. |
| Take a refused connection for a dead gateway, which remembers nothing | A firewall that rejects, or a name's outdated address, refuses for one that lives. |
| Wait only for gateways that the log says have served | That entry may be among those that are lost. |
| Have gateways register with the controller before they serve | A restarted gateway could then take no writes without it. |

**Cost.** A restart or a power cut after which all gateways return needs nobody, and takes no longer. If most of a source's voters restart while a gateway stays away, the source stops until that returns, is drained with `--stopped`,
or `accept-loss` does without it. Its error names the gateway. If gateways have restarted too, it no longer goes on without the controller.

**Tests.** In `WitnessSimulationTest`: `nothingIsAnsweredHoweverLongTheGatewayThatKnowsIsSilent`, `replicasThatLaggedDoNotVouchForACommitThatTheGatewaysHaveForgotten` and
`aSourceThatLostNothingGoesOnAtItsNextPositionWhenTheSilentGateway`. Two older tests there relied on the second bug to write on old folders. They now lose a commit whose answer no gateway got.
The simulations' stand-ins for gateways never testified, so every seed that restarted most voters stalled until they did.

**Also shown by** `lost/source-that-is-put-back-empty-waits-for-no-gateway`.
