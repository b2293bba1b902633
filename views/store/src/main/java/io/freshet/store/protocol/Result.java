package io.freshet.store.protocol;

import io.freshet.core.codec.Tag;
import io.freshet.store.rows.RowDigest;
import java.util.List;

/** What came of a {@link Command}. */
public sealed interface Result {
    @Tag(1)
    record Applied() implements Result {}

    /** The same command was applied before: this is a retry after a lost reply. */
    @Tag(2)
    record AlreadyApplied() implements Result {}

    /** The lease is granted, and these are its views, their versions and their contents. Views that don't exist are left out. */
    @Tag(3)
    record Granted(FencingToken token, long[] views, long[] versions, List<RowDigest> digests) implements Result {}

    /** A claim no longer holds, so nothing was granted. */
    @Tag(4)
    record Contested() implements Result {}

    /** The token's lease has expired, or all of its views have been taken or dropped. */
    @Tag(5)
    record Fenced() implements Result {}

    /** The piece is not the one that comes next: the lease stands at this version, with this many pieces staged. */
    @Tag(6)
    record OutOfOrder(long version, int staged) implements Result {}

    /** The step would leave the view with fewer than no copies of some row. None of it was applied. */
    @Tag(7)
    record NegativeCount(String view) implements Result {}

    /** A fill would take the shard past this limit. The leader says so without proposing it, so this answer may overtake others. */
    @Tag(8)
    record NoRoom(long limitBytes) implements Result {}

    /** The step would skip the view's version, or take its frontier back. None of it was applied. */
    @Tag(9)
    record OffSchedule(String view) implements Result {}

    /**
     * The shard can't hold what the step makes of one view, and none of the step was applied. It may overtake other answers.
     *
     * @param reason in words for the view's owner
     */
    @Tag(10)
    record Unfit(long view, String reason) implements Result {}
}
