package io.freshet.consensus.raft;

import io.freshet.core.Check;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry's commands inside MicroRaft's log. That log is bounded only by count, so old payloads are emptied. */
final class Payload {
    private final @Nullable Long reign;
    private @Nullable List<byte[]> commands;

    Payload(List<byte[]> commands, @Nullable Long reign) {
        this.commands = commands;
        this.reign = reign;
    }

    @Nullable
    Long reign() {
        return reign;
    }

    List<byte[]> commands() {
        return Check.notNull(commands, "an evicted entry's commands");
    }

    boolean isEvicted() {
        return commands == null;
    }

    void evict() {
        commands = null;
    }
}
