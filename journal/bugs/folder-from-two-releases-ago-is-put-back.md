# A folder from before 0.4.0 is put back into a cluster that has run 0.4.0

Open. Scripts: `crash/old-copy-of-one-folder-raises-the-cluster.py` and `crash/voter-on-a-folder-of-an-earlier-release-has-another-catalog.py`.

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
| Have the controller's voters name their reading when they greet each other, and let the odd one empty its folder | Not built yet. Together with the two above it should settle both. A voter that began empty must learn the reading too. |
| Have a converted voter of the controller forget its history, and stamp version 6 only once it begins a new one with its peers | Not built yet, and the likeliest. A folder with no history already empties itself beside peers that have one, and would then have to drop its note. All three voters would be needed for the upgrade. |

The same tester found that the manual, as rewritten for that fix, said that a restored backup of 0.4.0 keeps version 5. The sentence was the mistake: a new history is a new cluster, and the backup itself stays as it was.
