package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.Overflow;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when replicas are sent the latest entries. Waking them for every entry would cost more than replaying it, and
 * readers ask only for positions that a probe has seen. So entries go out when one does, or else every few milliseconds.
 */
public final class Feeds {
    private static final Duration LONGEST_WAIT = Duration.ofMillis(12);

    private final Env env;
    private final EntryWindow window;
    private final List<FeedSession> sessions = new ArrayList<>();
    private @Nullable Timer due;

    public Feeds(Env env, Storage storage, EntryWindow window) {
        this.env = env;
        this.window = window;
        window.setOverflow(new Overflow(
                env, storage, sequence -> sessions.stream().anyMatch(session -> session.hasDelivered(sequence))));
    }

    public void add(FeedSession session) {
        sessions.removeIf(FeedSession::isClosed);
        sessions.add(session);
    }

    public void onApplied(LogEntry entry) {
        if (entry instanceof LogEntry.Piece) {
            sendNow();
        } else if (due == null) {
            due = env.schedule(LONGEST_WAIT, this::sendNow);
        }
    }

    public void sendNow() {
        cancelDue();
        sessions.forEach(FeedSession::sendEntries);
    }

    public void stop() {
        cancelDue();
        window.setOverflow(null);
    }

    private void cancelDue() {
        if (due != null) {
            due.cancel();
            due = null;
        }
    }
}
