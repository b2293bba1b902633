# Two timelines with one number

**How it showed.** After a failover to one standby and then to the other, a view had rows that no server ever had together.

**Cause.** Both promotions made a timeline 2, and only the number was compared. The second standby's spare slot had been moved to a position of the other history, and then passed for proof that it had the last commit.

**Fix.** The log keeps a `History`: for each promotion its position, and a digest of the new timeline's first record, which has the time. Two histories part at the first promotion in which they differ. A spare slot is
made or moved only on a server whose history holds the log's head.

**Test.** `PostgresHistoriesTest.aStrandedStandbyIsLeftAndItsOwnPromotionIsAnotherHistory`, in which both leave the old timeline at the same position.

**Cost.** One more stored field, and up to three short connections when a server's timeline is first seen.

If two promotions are at the same position, and a server had recycled that part of its log before it was first seen, this can't tell them apart. [Their logs are compared](recycled-promotion-mixes-two-histories.md) for that.
