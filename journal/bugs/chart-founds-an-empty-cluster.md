# The chart founded an empty cluster when its volumes were lost

Script: `lost/chart-founds-an-empty-cluster-when-its-volumes-are-lost`. A developer suspected it, and a model showed it with the chart's commands.

**How it showed.** All data pods came back on empty volumes. They served an empty cluster under the old password, and used its positions again.

**Cause.** Each pod writes a founding cluster file, and voters that all have nothing begin a history.

**Fix.** With a file of `init --identity`, the controller's voters begin on empty folders only on an order, which `apply` gives. Nothing serves without them. The chart gives it in a job that only an install has,
and its hooks pass `--existing`. The order also tells the command that the cluster is new, so it raises the version at once.

| option | why not |
| --- | --- |
| A founding file without gateways, as for a restore | Gateway pods that keep their volumes bring the old membership back. |
| Found in the post-install hook | With `--wait` that runs only once the pods are ready, and a rollback to the first revision runs it again. |
| Note the founding in the secret | The pods would need the right to write it, and Argo CD renders it afresh. |
| A new setting to mark such files | Tried. A model testing it showed that 0.5.0 then refuses the file, and backups from before the raise. So it is a value of `history.founded`. |
| A protocol of its own | The command must speak the older version, whose list of protocols is fixed. So it is an order to go on without any data. |

**Cost.** Who uses `init --identity` without the chart must run `apply` once. A second `helm install` with the kept secret and no volumes does found a new cluster.

**Test.** `HistoryTest.aControllerThatNeedsFoundingBeginsOnEmptyFoldersOnlyOnAnOrder`, in `base/consensus`.

**Also shown by** `promise/identity-file-bars-the-way-back-before-the-raise`.
