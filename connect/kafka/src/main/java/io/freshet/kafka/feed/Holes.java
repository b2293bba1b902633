package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import io.freshet.core.Check;
import io.freshet.kafka.decode.TableSpec;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the offsets that the cleaner has emptied before a table could read them. To an append table each is a lost record. An upsert
 * table gets the record that replaced it, unless it was a delete, which stays for {@code delete.retention.ms} after it is stable.
 */
final class Holes {
    private final TableSpec spec;
    private final Brokers.Topic topic;
    private final Brokers.Pending<Cleaning> cleaningNow;
    private final Supplier<OptionalLong> tickMicros;
    private @Nullable Long lastSeenNanos;

    /** @param tickMicros the controller's monotonic clock */
    Holes(
            TableSpec spec,
            Brokers.Topic topic,
            Brokers.Pending<Cleaning> cleaningNow,
            Supplier<OptionalLong> tickMicros) {
        this.spec = spec;
        this.topic = topic;
        this.cleaningNow = cleaningNow;
        this.tickMicros = tickMicros;
    }

    /** The place as a connection takes it up. A table that has taken nothing can miss no delete. */
    Place takeUp(Place logged) {
        if (logged.serial() == 0 || logged.levelAtMillis() == 0) {
            return logged.levelAt(0, null);
        }
        Place.Level level = logged.level();
        return logged.levelAt(
                logged.levelAtMillis(),
                level == null
                        ? new Place.Level(null, topic.cleaning())
                        : new Place.Level(level.tickMicros(), level.cleaning().or(topic.cleaning())));
    }

    /** The place, noted as having all that was stable at this time. */
    Place levelAt(Place place, long nanos) {
        long ago = System.nanoTime() - nanos;
        OptionalLong tick = tickMicros.get();
        return place.levelAt(
                System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(ago),
                new Place.Level(
                        tick.isPresent() ? tick.getAsLong() - TimeUnit.NANOSECONDS.toMicros(ago) : null,
                        topic.cleaning()));
    }

    /** Whether a record before this cut may have made way for one beyond it. */
    boolean spoil(Cut cut) {
        return lastSeenNanos != null && cut.nanos() - lastSeenNanos < 0;
    }

    /**
     * What the table would lose by taking these runs, or null.
     *
     * @param empty where the table began, while it reads its topic for the first time. One fetch can't give it a key without its delete.
     */
    Place.@Nullable Loss lossIn(List<Run> runs, Place place, @Nullable Place empty) throws Stall {
        Cleaning cleaning = null;
        for (Run run : runs) {
            Run.Hole hole = run.hole();
            if (hole == null) {
                continue;
            }
            boolean isExcused = run.after().next() <= place.of(run.partition()).excused();
            if (!spec.isKeyed()) {
                if (!isExcused) {
                    return new Place.Loss(describe(run), Map.of());
                }
                continue;
            }
            lastSeenNanos =
                    lastSeenNanos == null || hole.seenNanos() - lastSeenNanos > 0 ? hole.seenNanos() : lastSeenNanos;
            if (empty != null && empty.of(run.partition()).next() == hole.fetchedFrom()) {
                continue;
            }
            cleaning = cleaning != null
                    ? cleaning
                    : Check.notNull(place.level(), "the level").cleaning().or(cleaningNow.await());
            long unread = unreadMillis(place) - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - hole.seenNanos());
            if (cleaning.compacts() ? unread >= cleaning.tombstoneMillis() : !isExcused) {
                return new Place.Loss(
                        cleaning.compacts()
                                ? "compacted topic " + topic.name() + " has gone unread for " + unread
                                        + " ms, which is longer than its delete.retention.ms of "
                                        + cleaning.tombstoneMillis() + ", so deletes may be missing"
                                : describe(run) + ", under settings that it no longer has, so deletes may be missing",
                        Map.of(run.partition(), hole.from()));
            }
        }
        return null;
    }

    String describe(Run hole) {
        return "compaction has removed offsets "
                + Check.notNull(hole.hole(), "the hole").from() + " to "
                + (hole.after().next() - 1) + " of partition " + hole.partition() + " of topic " + topic.name()
                + " before they were read";
    }

    /** Another machine may have noted the time, so it is the most that any clock says. */
    private long unreadMillis(Place place) {
        long byWall = Math.abs(System.currentTimeMillis() - place.levelAtMillis());
        Long then = Check.notNull(place.level(), "the level").tickMicros();
        OptionalLong now = tickMicros.get();
        return then == null || now.isEmpty()
                ? byWall
                : Math.max(byWall, TimeUnit.MICROSECONDS.toMillis(now.getAsLong() - then));
    }
}
