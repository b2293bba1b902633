# A folder from before 0.4.0 is put back into a cluster that has run 0.4.0

Scripts: `crash/old-copy-of-one-folder-raises-the-cluster.py`, `promise/restoring-the-stores-from-an-old-backup-raises-the-cluster.py` and `crash/voter-on-a-folder-of-an-earlier-release-has-another-catalog.py`.

**Found by** a model testing the [replay of earlier logs](../replaying-earlier-logs.md), which caused it.

**How it showed.** One node on its folder of 0.3.0 raised a running cluster of 0.4.0, whose 17 other nodes stopped. After an upgrade, a voter of the controller on such a folder stopped with "catalog 12 can't follow 12".
Where two readings reach the same version of the catalog, it might go on with another catalog. That was not shown.

**Cause.** A conversion takes its own folder's past for the cluster's. It stamps version 6, and reads the old log by the old release's rules, while its peers read it by those of 0.4.0.

| option | verdict |
| --- | --- |
| Undo the replay's fix | No. That bug lost tables in an ordinary upgrade. |
| Go by the cluster file | 0.4.0 leaves no trace in it. |
| Stamp only the controller's folders with version 6 | It narrows the first script's trigger to three nodes, and does nothing for the second. |
| Ask the peers for their format before converting | It settles the first if one is up. After the raise both kinds of cluster answer 6. |
| Have the controller's voters name their reading when they greet each other | A voter of 0.4.0 can't decode such a greeting. |
| Have a converted voter of the controller forget its history | A folder with no history empties itself beside any peers, so another cluster's folder would be erased where it is now refused. |
| **Derive a new history from the old one and the format** | Chosen. Voters that are converted alike agree without a word, and the greeting stays as it is. |

**Fix.** Only the controller's folders are special; the others get version 5, as they did from 0.4.0. A controller's conversion stays undecided, under a stamp that no release before opens and that raises nothing.
If a peer has the same derived history, it stands and raises the version. If the peers have the history that it was derived from, the folder is their past, and is emptied. Formats 2 and 3 had no history, and were emptied already, but kept their note.

**Wrong guess.** The first derived history only appended the format. `ConversionTest` showed the voter joining its peers with its log all the same: a member joins any history that holds its ticket. The tickets now change too.

**Test.** `ConversionTest`, which also cuts the power at 199 points of the conversion. **What is left.** Folders of formats 2 and 3 that are mixed at the very upgrade still begin one history with two readings.

The same tester found that the manual, as rewritten for that fix, said that a restored backup of 0.4.0 keeps version 5. The sentence was the mistake: a new history is a new cluster, and the backup itself stays as it was.
