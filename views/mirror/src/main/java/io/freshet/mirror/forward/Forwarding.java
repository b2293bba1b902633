package io.freshet.mirror.forward;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.codec.Tag;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a gateway and an owner of its clients' views say to each other. A call's id is never used twice. */
final class Forwarding {
    static final Protocol<Request, Reply> PROTOCOL = Protocol.of("mirror.forward", 1, Request.class, Reply.class);
    static final Duration PULSE = Duration.ofMillis(100);

    private Forwarding() {}

    /** {@code catalogVersion} is what the owner must have before it begins the call. */
    record Request(long id, long catalogVersion, Wish wish) {}

    sealed interface Wish {}

    @Tag(2)
    record Read(
            long view,
            Expr filter,
            Wanted wanted,
            Frontier atLeast,
            @Nullable Moment pinned) implements Wish {}

    @Tag(3)
    record Explain(long view, Expr filter, Wanted wanted) implements Wish {}

    @Tag(4)
    record Subscribe(
            long view,
            Expr filter,
            @Nullable Frontier after,
            Frontier atLeast,
            long intervalNanos,
            @Nullable Moment had)
            implements Wish {}

    @Tag(5)
    record Pin(Moment moment) implements Wish {}

    @Tag(6)
    record Cancel() implements Wish {}

    /** A subscription whose steps are {@linkplain io.freshet.mirror.SubscriptionRequest.Steps#TRACKED tracked}. */
    @Tag(220)
    record Track(Subscribe subscription) implements Wish {}

    sealed interface Reply {}

    /** The owner lives, and this is how fit it is to serve. */
    @Tag(1)
    record Pulse(long catalogVersion, boolean isWarmingUp, List<Integer> silentShards) implements Reply {}

    /** Those of one subscription are in its order. */
    @Tag(2)
    record Updates(List<Moment> moments, List<Delivery> deliveries) implements Reply {}

    /**
     * Updates, and then how far they have brought the tracked subscriptions of some views.
     *
     * @param unbroken the places of the deliveries that are {@linkplain io.freshet.mirror.Update#isUnbroken unbroken}
     */
    @Tag(220)
    record TrackedUpdates(Updates updates, List<Integer> unbroken, List<Reached> reached) implements Reply {}

    /** Every tracked subscription of the view has been sent all up to the moment, but for those with these ids. */
    record Reached(long view, Moment moment, List<Long> except) {}

    /** The last word on a call. */
    @Tag(3)
    record Ended(long id, Ending ending) implements Reply {}

    /**
     * One update for some subscriptions.
     *
     * @param moment a place in {@link Updates#moments}
     * @param changes null if this is no update, and only tells how far the view has come
     */
    record Delivery(List<Long> ids, int moment, @Nullable List<RowBatch> changes) {}

    sealed interface Ending {}

    @Tag(1)
    record Rows(Moment moment, List<RowBatch> rows) implements Ending {}

    @Tag(2)
    record Explained(ViewContents.Outlook outlook) implements Ending {}

    @Tag(3)
    record Failed(SqlError error) implements Ending {}

    /** The asker's own mirror must take over, as when the answer is too big to hold in memory. */
    @Tag(4)
    record Declined() implements Ending {}
}
