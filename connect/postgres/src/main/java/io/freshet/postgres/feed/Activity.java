package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Sessions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the present connection is doing, for other threads to see. */
final class Activity {
    /** The server that is being followed, and the sessions with it. */
    record Reading(ServerUrl server, Sessions sessions) {}

    volatile @Nullable Reading reading;
    volatile boolean streaming;
    volatile List<String> leftOut = List.of();

    // These belong to the thread that serves the connections.
    long streamedAtNanos = System.nanoTime();
    int triesSinceStreaming;

    /** Null while no changes are coming. */
    @Nullable
    ServerUrl streamingFrom() {
        Reading now = reading;
        return now != null && streaming ? now.server() : null;
    }

    void onLost(ServerUrl server) {
        Reading now = reading;
        if (now != null && now.server().equals(server)) {
            now.sessions().close();
        }
    }
}
