# A controller's new voters got no offers

Script: `promise/grown-cluster-never-replaces-a-lost-machine`, which is its test. A model testing the operator's tools found it.

**How it showed.** After `apply --voters 5`, no lost machine was replaced while one of the new voters led.

**Cause.** An agent made its offers to the voters that it knew when it started.

**Fix.** It looks them up for each offer.
