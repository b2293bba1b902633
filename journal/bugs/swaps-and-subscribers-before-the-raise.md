# Until the version was raised, a run of dbt dropped views and sinks

Scripts: `lost/identical-swap-before-the-raise-drops-dependents-and-sinks`, `promise/upgrade-refuses-subscribers-and-swaps` and `promise/subscriber-cannot-resume-after-the-raise`.
Found by a model testing [open trades](../open-trades.md), and by one testing the operator's tools. No release has them.

**How it showed.** At version 5, rebuilding an unchanged model dropped its dependents and ended its subscriptions. A run that 0.4.0 had begun got `42P07`. A tenant's subscription that ran through the raise could not be resumed.

**Cause.** Each fix that needed a new record took the most cautious meaning without it: no trade with dependents, no trust in 0.4.0's marks, and every text may fix a time. A subscription chose once whether to show its [viewpoint](../viewpoints.md).

**Fix.** At version 5 a swap does what 0.4.0 does, with the same marks. The `CASCADE` turns them into marks that outlast the raise. A subscription shows its viewpoint from the raise on.

**Not chosen.** An open trade could be read from 0.4.0's marks. But a gateway of 0.4.0 would replace the view without trading back, and a later trade back would undo that.

**Test.** The scripts. The simulation has one version for its whole process, so it can't run at version 5.

**Cost.** Until the raise, dependents pass to the new view if the old one is kept, with its owner's rights, as in 0.4.0. A frontier from before the raise has no viewpoint, so a subscription that needs one gets `72000` from it afterwards.
