# A folder of another history joined its group

Scripts: `one-voter-on-another-clusters-folder-erases-commits`, `store-folder-from-before-a-restore-moves-frontiers-back`.

**How it showed.** A voter on another cluster's folder won the election and erased the source. A store's folder from before a restore took the new
log on top of the abandoned one, and showed an old frontier.

**Cause.** Members compared only the group's name, terms and indexes, which mean nothing between two histories.

**Fix.** Each folder names its history, and members agree on one before they read anything (`Origin`, `HistoryAgreement`). A restore begins a new one.
A stranger's folder stops its node and is left alone. A store's, or an earlier release's that comes late, is emptied and fetched afresh.

**Rejected.** A hash of the cluster's secret would not tell a restore's two branches apart, nor two clusters that share a secret. Keeping the
id in the ballot would have let one flipped bit make a folder a stranger.

**A wrong first try.** Members greeted only when a link opened. A follower whose link had died with the other machine's power never sent on it, so never
reopened it, and the returning voter waited for good. Seed 206 of `MembershipSimulationTest` found that. A waiting voter now keeps asking.

The first fix also missed the folder of a copy of the same cluster that had gone its own way, since it has the same history. Members now compare the
leaderships that they have applied when they rejoin.

**Tests.** `HistoryTest`, and `ForgettingSimulationTest.aStoreFolderFromBeforeARestoreIsFetchedAfresh`.
They were seen failing with the fix undone.

**Cost.** A voter reads its folder only once one peer has greeted it. A copy of a voter's folder from before the upgrade is fetched whole.
