# A standby that never follows a promotion

**How it showed.** The source stood still for as long as the other standby answered.

**Cause.** Any standby whose log was a prefix of the primary's was preferred to the primary, and the promoted server's slot was dropped meanwhile.

**Fix.** A standby on an older timeline than the primary is not read. If only it has a slot, it is waited for as a silent server is. A promoted server keeps its slot until the log has followed the promotion.

**Test.** `PostgresHistoriesTest.aStrandedStandbyIsLeftAndItsOwnPromotionIsAnotherHistory`.

**Cost.** If the new primary has no slot and the standby takes over a minute to follow it, there is a new snapshot.
