package io.freshet.mysql.feed;

import io.freshet.mysql.server.Sighting;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one leadership has learnt of its servers, beyond what they say now. Any thread may call it. */
final class Trust {
    /** The former primaries that have not been seen to step down. */
    private final Set<String> deposed = new HashSet<>();

    private @Nullable Sighting followed;

    synchronized void follow(Sighting primary) {
        if (followed != null) {
            deposed.add(followed.uuid());
        }
        deposed.remove(primary.uuid());
        followed = primary;
    }

    /** The primary that was last followed. */
    synchronized @Nullable Sighting followed() {
        return followed;
    }

    /** Whether one session with it has lasted since it was last followed, so that it can't have been restored. */
    synchronized boolean hasWatched(Sighting primary) {
        return followed != null && primary.continues(followed);
    }

    synchronized Set<String> deposedAmong(Survey survey) {
        survey.answering().stream()
                .filter(seen -> !seen.writable() || seen.settings().replicates())
                .forEach(seen -> deposed.remove(seen.uuid()));
        return Set.copyOf(deposed);
    }
}
