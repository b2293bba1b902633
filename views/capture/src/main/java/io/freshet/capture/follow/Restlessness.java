package io.freshet.capture.follow;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Finds the tables that are altered so often that their source gets no moment in between. */
final class Restlessness {
    private static final Duration LONGEST_STREAK = Duration.ofMillis(600);
    private static final int LEAST_ALTERATIONS = 3;

    /** The same for alterations of any tables, as in a migration that goes through hundreds. */
    private static final Duration LONGEST_MIGRATION = Duration.ofSeconds(1);

    private static final int LEAST_STEPS = 5;

    /** Stands for them all. It is no table's id. */
    private static final long ANY_TABLE = -1;

    /** A table that is left alone for this long is done with. */
    private static final Duration CALM = Duration.ofMillis(500);

    /**
     * Alterations between which the log has found no moment.
     *
     * @param position where the upstream stood after the last
     */
    private record Streak(long firstNanos, long lastNanos, int length, long position, long moments, boolean restless) {}

    private final LongSupplier nanos;
    private final LongSupplier momentsFound;
    private final Map<Long, Streak> streaks = new HashMap<>();

    Restlessness(LongSupplier nanos, LongSupplier momentsFound) {
        this.nanos = nanos;
        this.momentsFound = momentsFound;
    }

    /** Returns whether the table is restless. */
    boolean onAltered(long tableId, long position) {
        long now = nanos.getAsLong();
        Streak last = streaks.get(tableId);
        Streak streak = last == null || (!last.restless() && last.moments() != momentsFound.getAsLong())
                ? new Streak(now, now, 1, position, momentsFound.getAsLong(), false)
                : new Streak(
                        last.firstNanos(),
                        now,
                        last.length() + 1,
                        position,
                        last.moments(),
                        last.length() + 1 >= LEAST_ALTERATIONS && now - last.firstNanos() >= LONGEST_STREAK.toNanos());
        streaks.put(tableId, streak);
        return streak.restless();
    }

    /** Returns whether alterations of one table or another have kept the source from a moment for too long. */
    boolean onAnyAltered(long position) {
        long now = nanos.getAsLong();
        Streak last = streaks.get(ANY_TABLE);
        Streak streak = last == null || last.moments() != momentsFound.getAsLong()
                ? new Streak(now, now, 1, position, momentsFound.getAsLong(), false)
                : new Streak(last.firstNanos(), now, last.length() + 1, position, last.moments(), false);
        streaks.put(ANY_TABLE, streak);
        return streak.length() >= LEAST_STEPS && now - streak.firstNanos() >= LONGEST_MIGRATION.toNanos();
    }

    /** To be called after a batch that altered nothing. */
    void onQuiet(long head) {
        // A stream that is behind by more than the time between two alterations would never get to a moment.
        streaks.values().removeIf(streak -> isOver(streak) && head >= streak.position());
    }

    boolean isRestless(long tableId) {
        Streak streak = streaks.get(tableId);
        return streak != null && streak.restless();
    }

    boolean hasCalmed(long tableId) {
        Streak streak = streaks.get(tableId);
        return streak == null || !streak.restless() || isOver(streak);
    }

    private boolean isOver(Streak streak) {
        return nanos.getAsLong() - streak.lastNanos() >= CALM.toNanos();
    }
}
