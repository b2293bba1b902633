# Ten million rows stall commits (open)

**Found by** the benchmark, with `--big copy --big-rows 10000000`.

**How it shows.** Seven seconds after the `COPY`'s commit, every node's syncs took 0.3 to 0.7 s. Commits waited up to 9 s, and views fell 2.6 s behind. Two runs on another machine had no such stall after the commit,
but in one, on a busy host, commits waited 3.7 s before it. No checked answer was wrong.

**Cause.** The one disk that all nodes share was at its limit. Whether the kernel's writing back or its discards put it there is not known.

**Tried.** Having workers write their own files back: see [the runs](../big-transactions-on-a-full-machine.md#what-stands-in-the-way). It could not be shown to help.

**Script.** `timed/ten-million-rows-stall-commits.py`. It judges the figures of that command, and has not itself been run.
