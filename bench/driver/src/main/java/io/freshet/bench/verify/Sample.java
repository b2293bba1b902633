package io.freshet.bench.verify;

import io.freshet.core.Frontier;
import org.jspecify.annotations.Nullable;

/** What one client was shown of a view at a frontier. */
public record Sample(Origin origin, String view, @Nullable Filter filter, Frontier frontier, Seen rows) {
    /** How the rows reached the client. */
    public enum Origin {
        WHOLE_VIEW,
        READ,
        SUBSCRIBER,
        SINK
    }

    @Override
    public String toString() {
        return origin + " of " + view + Filter.where(filter) + " at " + frontier;
    }
}
