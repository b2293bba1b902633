package io.freshet.store.protocol;

import io.freshet.runtime.net.Protocol;
import io.freshet.store.ViewStatus;
import java.util.List;

/** The calls that declare a shard's views and ask where they stand. */
public final class Administration {
    /** The controller sends commands, and the leader says when it needs a {@link Command.Reopen}. */
    public static final Protocol<Command, AwaitingReopen> CONTROL =
            Protocol.of("store.control", 1, Command.class, AwaitingReopen.class);

    public static final Protocol<Describe, Description> DESCRIBE =
            Protocol.of("store.describe", 1, Describe.class, Description.class);

    private Administration() {}

    /** The shard is new or was restored, and serves nothing until it is reopened with these marks. */
    public record AwaitingReopen(List<String> marks) {}

    public record Describe() {}

    /** Every view of the shard, confirmed with its quorum. */
    public record Description(List<ViewStatus> views) {}
}
