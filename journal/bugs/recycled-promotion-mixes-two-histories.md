# Two promotions that nothing told apart

**How it showed.** The developer found it by reading, when [the first fix](second-promotion-mixes-two-histories.md) was written. A script then got a view with rows 1, 2 and 4,
where one primary had 1 and 2, and the other 1, 3 and 4. In a second form, a failover to the other primary took a new snapshot and never said that commits were lost.

**Cause.** Two promotions at one position differ only in their first record, and a server may have recycled that. Three things then rested on the timeline alone. A standby was given a spare slot, which
later passed for proof. A run counted as seen once the stream had passed its position, though it had not fed that stream, and stayed so through its own promotion. And the primary's proof held for any standby.

**Fix.** PostgreSQL keeps nothing else of a promotion: a history file has two numbers and a fixed reason. So `LogComparer` compares the logs themselves: the last 64 KB before a position, read from both servers as a physical standby would.
A spare slot is made or moved, a run counts as seen, and a primary vouches for a standby only as far as that has matched. Seen runs are forgotten at a promotion. This also covers standbys of a restored primary, which have no other timeline at all.

Never moving a spare slot past the last commit would need no comparing, but it would keep the server's log for as long as the published tables were idle.

My first version let a primary that had been seen outrank an unseen one even while it was silent. The source then waited for ever where it should stop, and `PostgresHistoriesTest` failed.

**Test.** `PostgresRivalsTest`. Both cases failed without the fix.

**Cost.** Two short connections and 64 KB from each server, for each new run of a server and every 10 s for each spare slot. Just after a switch of log files it is a whole file.
A primary with only one free WAL sender can't be compared, and `CREATE SOURCE` says so.

## A standby that lagged

**How it showed.** By reading, the developer saw what was left. A standby that was seen while it lagged, and then follows a restored primary without a restart, still vouches for itself if its slot is lost and both have recycled the last commit. That would
be a new snapshot with no stop. It can't mix two histories.

A tester who had not written the code did that while Freshet was down (`lagging-standby-hides-a-restore`). A row that the view had shown left it, and the source was `streaming`.
With that standby restarted, the source stopped and the view kept the row.

**Cause.** A run was seen or not. But only a primary, and the standby that is being read, have all that the log takes afterwards.

**Fix.** The log keeps how far each standby's run is known to have its history: to the end while it is read, and otherwise to where it was last read or compared. It is a proof only if that is past the last commit and the last DDL that views have shown.
A slot must be past that DDL too. A later comparison is logged only when it makes a proof, so only for a quiet source. A standby with no proof of its own can borrow that of another whose log is the same.

To trust only the standby that is read would have been simpler. It would have stopped an idle source whose other standby had every commit, and had only lost its slot.

**Test.** `PostgresErasuresTest.aStandbyThatLaggedProvesNothingOnceItsSlotAndLogAreGone`, in which the source took a snapshot without the fix, and `OriginTest`. `theStandbyThatSentTheLastCommitNeedsNoSlotOrLog` guards the other side.

**Cost.** One more stored field. A source now stops if its primary has restarted, the standby that it read is gone, and the other has lost its slot and its log with no comparison since the last commit. Nothing tells that from a restore.
