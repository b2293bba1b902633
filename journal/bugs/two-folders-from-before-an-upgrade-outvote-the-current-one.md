# Two folders from before an upgrade outvoted the current one

**How it showed.** One voter of a source missed the upgrade, and another was put back from a copy made before it. The two began a new history. The third, with the only
copy of the later commits, stopped and asked for an empty folder. A tester who had not written the code found it.

**Cause.** Folders with data and no history could begin one if they were a majority. That was meant for restored stores, but an earlier release's folder has no history either.

**Fix.** Only a store's voters do that. Others follow a member that has been at work since it started, which a stranger's folder can't have been, and fetch its data.
If that member has restarted too, nothing tells it from a stranger. Then all three wait and keep their folders, and `freshet status` names the one that differs.

**Test.** `HistoryTest.twoFoldersFromBeforeAnUpgradeDoNotOutvoteTheCurrentOne`.
It was seen failing with the fix undone.

The script also met `go-on` refusing a voter that had just begun to read its folder, which the command's own order to the other voter sets off. The order is now taken,
and judged again once the folder has been read. That also covers an order that came before the reading and so missed damage.

**Cost.** In that last case the operator must empty the two old folders.
