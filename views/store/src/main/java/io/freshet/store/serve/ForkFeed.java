package io.freshet.store.serve;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.store.protocol.Feed;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** Sends one mirror the differences of its live views' forks, as fast as it sorts them. */
final class ForkFeed {
    private static final int MAX_IN_FLIGHT = 4;

    /** A mirror that has taken nothing for this long is not waited for. */
    static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    private final Env env;
    private final Link<Feed.Event> link;
    private final Predicate<Follower> isLive;

    /** Those that may have something to send, in turn. */
    private final SequencedSet<Follower> due = new LinkedHashSet<>();

    private long sent;
    private long taken;

    /** Since when the oldest message in flight has been the oldest. */
    private long awaitedNanos;

    ForkFeed(Env env, Link<Feed.Event> link, Predicate<Follower> isLive) {
        this.env = env;
        this.link = link;
        this.isLive = isLive;
    }

    void wake(Follower follower) {
        due.add(follower);
    }

    void onTaken() {
        taken++;
        awaitedNanos = env.nanoTime();
    }

    /** How many messages it has sent. */
    long sent() {
        return sent;
    }

    boolean hasTaken(long messages) {
        return taken >= messages;
    }

    boolean isStuck() {
        return sent > taken && env.nanoTime() - awaitedNanos > PATIENCE_NANOS;
    }

    void pump() {
        while (sent - taken < MAX_IN_FLIGHT && !due.isEmpty() && link.isOpen() && link.isWritable()) {
            List<Feed.Item> items = nextItems();
            if (!items.isEmpty()) {
                awaitedNanos = sent == taken ? env.nanoTime() : awaitedNanos;
                sent++;
                link.send(new Feed.Ahead(items));
            }
        }
    }

    private List<Feed.Item> nextItems() {
        List<Feed.Item> items = new ArrayList<>();
        for (long bytes = 0; bytes < Batches.PIECE_BYTES && !due.isEmpty(); ) {
            Follower follower = due.removeFirst();
            Feed.Item item = isLive.test(follower) ? follower.nextForked() : null;
            if (item != null) {
                items.add(item);
                bytes += FeedSession.byteSize(item);
                due.add(follower);
            }
        }
        return items;
    }
}
