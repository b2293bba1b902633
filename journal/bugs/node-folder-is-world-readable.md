# A node's folder was open to every local user

**How it showed.** `freshet node` made its folder with mode 755, with rows in files of mode 644.

**Cause.** Only `up` and `agent` set the mode.

**Fix.** `NodeProcess` makes the folder with mode 700, and closes an existing one that others can enter. A folder that is open only to a group stays so.
If the node doesn't own the folder, it can only warn.

**Test.** `NodeFolderTest.otherUsersCannotEnterANodesFolder`.
It was seen failing with the fix undone.

**Cost.** Another user who read a node's folder, as a backup tool may, now needs its group.
