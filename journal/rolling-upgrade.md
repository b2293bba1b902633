# A design for upgrading without a stop

None of this is built or measured. It is what the code needs, by reading.

| today | what it needs |
| --- | --- |
| A link's ends must name the same `Protocol.id`, version included. | A node serves each protocol at the versions of two releases, and calls at the one that the cluster's version names. `Host.servers` is keyed by id already. |
| The codec skips an unknown last field, but fails on an unknown tag. | No new case is sent or logged until the version is raised. Give `@Tag` the version that introduced it, and check that when encoding. |
| A skipped field is lost when an old node writes a checkpoint. | New fields of logged records wait for the version too. |
| `FolderFormat.check` restamps a folder at its first start, and the old build then refuses it. | Stamp it when the version is raised. Until then, going back is another restart. |
| `Admin.requireOwnRelease` refuses a cluster of another format. | `restart` accepts the previous one. |
| An agent starts nodes from its own class path. | It starts them from the installation that its launcher now names, and ends last, to be started again. The next agent takes over running nodes already. |
| A run's ranges must agree on plans and hashing. Workers' checkpoints and copies count only for `ThisBuild`. | Workers report their build, and no run spans two. Each group is filled once more, so `RestartOrder` must take a run's workers together. |
| A standby's rows are compared with the store's at a takeover. | This already guards a view whose answers differ between builds. |
| `ViewRenewal` replaces outdated views, and hides the old rows. | The new build must compute the old meaning until the version is raised, and then replace only the views that differ, as `CREATE OR REPLACE` does. For zone data, that means keeping the rules that a view uses in its definition. |

The version belongs in `Membership`, as a last field. It is then logged, ordered by the epoch, spread to every node and saved in each cluster file. The controller raises it once every member has said that it can speak it, and an operator has
confirmed. Sources and stores must also log the change, so that their voters switch at the same entry.

The test needs two real builds that differ in a message, a stored record and a plan, with the checker running through the upgrade, through going back halfway, and through a kill at the instant of the raise.
