package io.freshet.store.protocol;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.Tombstones;
import io.freshet.core.codec.Tag;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.net.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conversation between a mirror and a shard's leader.
 *
 * <p>A followed view is either <em>live</em> or catching up. A live view gets each {@link Step} of its lease as it is
 * applied, so when {@link Confirmed} arrives, every live view is current. Snapshots, big deltas and missed steps travel
 * as {@link Bulk} under a small window, between the steps of the live views, until the view is live again.
 *
 * <p>The pieces of a big step are sent as the shard stages them, while the view stays live at its old version.
 */
public final class Feed {
    public static final Protocol<Request, Event> PROTOCOL = Protocol.of("store.feed", 2, Request.class, Event.class);

    private Feed() {}

    public sealed interface Request {}

    /**
     * Starts to follow a view, which need not exist yet.
     *
     * @param handle names the view in later messages; never reused, so that those of an ended follow are recognised
     * @param version what the mirror already has, or 0
     */
    @Tag(1)
    public record Follow(int handle, long view, long version) implements Request {}

    @Tag(2)
    public record Unfollow(int handle) implements Request {}

    /** Asks for the steps between two frontiers of the view, newest first. */
    @Tag(3)
    public record Recall(int handle, Frontier from, Frontier to) implements Request {}

    /** Asks the leader to confirm with its quorum that it still leads. */
    @Tag(4)
    public record Confirm() implements Request {}

    /** One {@link Bulk} has been dealt with. */
    @Tag(5)
    public record Consumed() implements Request {}

    /** The view's {@link Sum} or {@link Switched} has been dealt with. */
    @Tag(6)
    public record Summed(int handle) implements Request {}

    /** One {@link Ahead} has been dealt with, and the mirror's sorting is keeping up. */
    @Tag(160)
    public record TakenAhead() implements Request {}

    public sealed interface Event {}

    /** Every view that is live under this token is now at this moment. Only those that changed are listed. */
    @Tag(1)
    public record Step(FencingToken token, Moment moment, List<Piece> changes) implements Event {}

    /** These views are no longer live. */
    @Tag(2)
    public record Paused(int[] handles) implements Event {}

    /**
     * The leader still leads.
     *
     * @param namesVersion as {@link Moment#namesVersion}, for the shard's catalog. A view that is behind has no moment which says so.
     */
    @Tag(3)
    public record Confirmed(@Nullable Long namesVersion) implements Event {}

    @Tag(4)
    public record Bulk(List<Item> items) implements Event {}

    /** Parts of forks that have yet to be switched. They have a window of their own, so nothing that readers await is behind them. */
    @Tag(160)
    public record Ahead(List<Item> items) implements Event {}

    public sealed interface Item {
        int handle();
    }

    /**
     * The pieces up to the next {@link Advance} are whole contents instead of a delta.
     *
     * @param byteSize about how big they are
     * @param tombstones the last frontiers of earlier views of the same name
     */
    @Tag(1)
    public record Reset(int handle, long byteSize, Tombstones tombstones) implements Item {}

    @Tag(2)
    public record Piece(int handle, RowBatch rows) implements Item {}

    /** The pieces since the last advance lead to this moment. */
    @Tag(3)
    public record Advance(int handle, Moment moment) implements Item {}

    /**
     * Part of a step that may never be applied. Its rows may be cancelled by other parts, so no reader may see them.
     *
     * @param index its place, from 0. The first part, like {@link Live}, voids any earlier ones.
     */
    @Tag(10)
    public record Part(int handle, int index, RowBatch rows) implements Item {}

    /** The sum of the parts leads to this moment. No later step of the view is sent before {@link Summed}. */
    @Tag(11)
    public record Sum(int handle, Moment moment) implements Item {}

    /**
     * Part of the difference between a fork and the view. No reader may see its rows. It is kept while the view takes other steps.
     *
     * @param index its place, from 0. The first part voids any earlier ones.
     */
    @Tag(160)
    public record ForkPart(int handle, int index, RowBatch rows) implements Item {}

    /** Like {@link Sum}, for the parts of the fork. */
    @Tag(161)
    public record Switched(int handle, Moment moment) implements Item {}

    /** The fork's parts are void. */
    @Tag(162)
    public record ForkEnded(int handle) implements Item {}

    /**
     * The view is current, and moves with the steps of this token, or with none if it is null.
     *
     * @param refilled a frontier that may have been shown from other rows than this shard has had, if there is one
     */
    @Tag(4)
    public record Live(
            int handle,
            @Nullable FencingToken token,
            @Nullable Frontier refilled) implements Item {}

    @Tag(5)
    public record Dropped(int handle) implements Item {}

    /** What follows of this view is not its latest: another definition takes over. It is said once a session. */
    @Tag(6)
    public record Closed(int handle) implements Item {}

    @Tag(7)
    public record EarlierPiece(int handle, RowBatch rows) implements Item {}

    /** The earlier pieces since the last such item lead from this frontier to this moment. */
    @Tag(8)
    public record Earlier(int handle, Frontier from, Moment to) implements Item {}

    /** Ends the answer to a {@link Recall}. It had no steps if one of its frontiers is not in the kept history. */
    @Tag(9)
    public record Recalled(int handle, boolean kept) implements Item {}
}
