package io.freshet.source.voter;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Link;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.wire.FeedProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when replicas are sent the latest entries. Waking them for every entry would cost more than replaying it, and
 * readers ask only for positions that a probe has seen. So entries go out when one does, or else every few milliseconds.
 */
public final class Feeds {
    private static final Duration LONGEST_WAIT = Duration.ofMillis(12);

    private final Env env;
    private final ReplicatedGroup<?> group;
    private final EntryWindow window;
    private final LongConsumer logDelivered;
    private final List<FeedSession> sessions = new ArrayList<>();
    private final Map<String, LogPoint> witnesses = new HashMap<>();
    private @Nullable PiecePace pace;
    private @Nullable Timer due;
    private long noted;
    private boolean undoubted;
    private boolean withheld;

    /** {@code logDelivered} tells every voter, through the log, the sequence number up to which a replica has synced. */
    public Feeds(Env env, ReplicatedGroup<?> group, EntryWindow window, LongConsumer logDelivered) {
        this.env = env;
        this.group = group;
        this.window = window;
        this.logDelivered = logDelivered;
    }

    public Link.Listener<FeedProtocol.Request> accept(Link<FeedProtocol.Reply> link, Supplier<DatabaseImage> images) {
        sessions.removeIf(FeedSession::isClosed);
        sessions.add(new FeedSession(env, link, group, window, images, this));
        return sessions.getLast();
    }

    public void onApplied(LogEntry entry) {
        if (entry instanceof LogEntry.Piece || entry instanceof LogEntry.Logged) {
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
    }

    void onSynced(long sequence) {
        if (sequence > noted && window.isWorthNoting(sequence)) {
            noted = sequence;
            logDelivered.accept(sequence);
        }
    }

    void reportTo(PiecePace pieces) {
        pace = pieces;
    }

    void onReplayed(String replica, FeedProtocol.Replayed report) {
        if (pace != null) {
            pace.onReplayed(replica, report.sequence(), report.isTight());
        }
    }

    void onWitness(String replica, LogPoint furthest) {
        witnesses.put(replica, furthest);
    }

    /** Whether the log has everything that any replica has ever had, and so everything that a view has read. */
    boolean isWitnessed() {
        List<String> replicas = env.config().replicas(Check.notNull(env.self().source(), "the voter's source"));
        return !replicas.isEmpty()
                && replicas.stream()
                        .map(witnesses::get)
                        .allMatch(point -> point != null && window.continuesFrom(point));
    }

    /** Replicas get nothing more until {@link #endDoubt}. */
    void withhold() {
        withheld = true;
    }

    void endDoubt() {
        undoubted = true;
        if (withheld) {
            withheld = false;
            // Their requests have been ignored, so they must begin again.
            sessions.forEach(FeedSession::close);
        }
        sendNow();
    }

    boolean isWithheld() {
        return withheld;
    }

    boolean isUndoubted() {
        return undoubted;
    }

    private void cancelDue() {
        if (due != null) {
            due.cancel();
            due = null;
        }
    }
}
