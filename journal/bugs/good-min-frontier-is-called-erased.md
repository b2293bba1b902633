# A good `min_frontier` is called erased just after a restart

Script: `wrong/good-min-frontier-is-called-erased-after-a-restart`. Found by a model testing the fixes. It was never in a release.

**How it showed.** A gateway and a source's voters restarted while 100 clients waited under a labelled `freshet.last_commit`. One or two reads in 200 got `72000`, which said that the source no longer had the commit. The same read then succeeded.

**Cause, by reading.** `ErasedPositions` looks at a source's lives with no lock, and only then asks whether the primary has answered. A session that meets the answer's arrival on another thread sees the old lives and the new round.

**Fix.** `ErasedPositions` asks whether the primary has answered before it reads the lives.

**Test.** The script, in which none of 400 reads was refused. It is a race, so one run proves little.
