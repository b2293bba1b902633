# A run that had fallen behind got its input twice

**Found by** a model reading the code, after [one firm at ten times Lumen](../one-firm-on-machines.md) had fallen 116 s behind on real machines and stayed there.

**How it showed.** Workers took in up to 146 MB a second, which is all that their links carry, with three of eight cores busy. They lost packets, were taken for sick, and their runs were moved.

**Cause.** Four things fed each other.

1. Each run was pushed whole rows, old and new, also for updates of columns that it doesn't read.
2. A run that was behind its worker's buffer fetched its changes by itself, and was still pushed them. They were dropped unread.
3. A worker with a full link was compared with all the others, most of which were idle, and so was sick.
4. A run that is catching up uses all the cores that it can, so it looked too narrow. Moves, merges and standbys each added a fill to the same links.

**Fix.** [One firm's input](../one-firms-input.md) has the design, the options and the figures.

**Tests.** `PushedLogTest` counts a worker's bytes for the first two, `SickWorkersTest` shows the third, and `RebalancingTest` the fourth.

**Cost.** A replica takes every pushed row apart. A lost standby is rebuilt up to a minute later while some view works off a backlog.
