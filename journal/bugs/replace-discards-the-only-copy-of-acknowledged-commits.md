# `replace` discarded the only copy of acknowledged commits

**How it showed.** One voter came back empty and another had missed nine commits. `replace` on the third set aside the only folder that had them.

**Cause.** It asked only whether the other two answered, not whether they had caught up.

**Fix.** `replace` waits up to 10 s for both others to be ready, and refuses otherwise. That covers an old copy as well as an empty folder, which
a test for emptiness would not. It goes ahead without that only if it can see that the lost voter's folder has nothing.
`go-on` is the operator's word that the others are current, and after it `replace` works. A voter that found its own folder empty or damaged refuses `go-on`,
unless it has `--accept-loss`.

**Test.** `RepairTest.replaceKeepsTheOnlyCopyOfACommit`, with an old copy.

**Cost.** While a restarted voter waits for the lost one, replacing that one takes two commands instead of one.
