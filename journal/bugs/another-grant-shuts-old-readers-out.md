# Another grant shuts a plain view's old readers out

Script: `promise/another-grant-shuts-old-readers-out-while-a-source-is-away`. Found by a model testing the fixes.

**How it showed.** A source's server was down. A role that had long read a plain view over it got `57P03` once it joined an unrelated group, or once the view was granted to `PUBLIC` too.
0.5.0 gives it the last rows.

**Cause, by reading.** A reader awaits every [birth](../births.md) that opens the view, though it has an earlier right that is placed. And every group counts as opening what `PUBLIC` may read.

**Fix.** None yet.
