# `restore` works only on one machine (open)

**How it shows.** Where agents run the nodes, restoring the stores is refused, and `--new-history` lays its cluster out on loopback.

**Cause.** The command switches local folders and starts local processes, and agents take no orders.

**Tried.** Only the refusal, [in place of a false success](bug-commands-assume-one-machine.md).

**Test.** `bugs/promise/restore-works-only-on-one-machine.py`, expected to fail.
