package io.freshet.store.protocol;

import io.freshet.consensus.Bookmark;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import io.freshet.store.ViewStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that declare a shard's views and ask where they stand. */
public final class Administration {
    /** The controller sends commands, and the leader says where the shard stands. */
    public static final Protocol<Order, Notice> CONTROL = Protocol.of("store.control", 6, Order.class, Notice.class);

    public static final Protocol<Describe, Description> DESCRIBE =
            Protocol.of("store.describe", 2, Describe.class, Description.class);

    private Administration() {}

    public sealed interface Order {}

    /** Comes first in a session: the furthest that the controller has known the shard's log to go, if it has. */
    @Tag(1)
    public record Recall(@Nullable Bookmark bookmark) implements Order {}

    @Tag(2)
    public record Propose(Command command) implements Order {}

    /** These views, of any shard, are stopped at a limit. */
    @Tag(3)
    public record Stopped(List<Long> views) implements Order {}

    /** The controller has logged this place, so it will notice if the shard forgets anything up to it. */
    @Tag(4)
    public record Witnessed(Bookmark bookmark) implements Order {}

    public sealed interface Notice {}

    /** The shard is new, was restored or has forgotten steps, and serves nothing until it is reopened with these marks. */
    @Tag(1)
    public record AwaitingReopen(List<String> marks) implements Notice {}

    /**
     * The shard is open, and has applied this map. It is sent once a session for each map.
     *
     * @param legacy the views that left under this map, and every tombstone
     * @param floor the shard may have forgotten what it published before this version
     * @param validated the views of which it has forgotten nothing even so
     */
    @Tag(2)
    public record Mapped(long mapVersion, ShardHandover legacy, long floor, List<Long> validated) implements Notice {}

    /** The shard has applied an {@link Command.Inherit}. */
    @Tag(3)
    public record Inherited(long mapVersion) implements Notice {}

    /** The shard is open, and its log has come this far. */
    @Tag(4)
    public record Reached(Bookmark bookmark) implements Notice {}

    /** The shard serves nothing until it has a {@link Command.Validate} for this. */
    @Tag(5)
    public record InDoubt(Command.Doubt doubt) implements Notice {}

    /** The shard has applied the declaration of this version of the catalog. */
    @Tag(10)
    public record Declared(long catalogVersion) implements Notice {}

    public record Describe() {}

    /** Every view of the shard, confirmed with its quorum. */
    public record Description(List<ViewStatus> views) {}
}
