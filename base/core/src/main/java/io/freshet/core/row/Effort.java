package io.freshet.core.row;

import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Meters the functions whose time a few bytes of SQL can make as long as they like. A loop that others depend on tries
 * such work only while it is light, and otherwise has it done again on another thread.
 *
 * <p>An instance is what one turn of a loop may take. The unit is a step of a few nanoseconds. Counting it rather than time makes simulations take the same turns.
 */
public final class Effort {
    /** Each call of {@link #spend} reads a thread-local, so a tight loop gathers this many for one. */
    public static final int GATHERED_STEPS = 1024;

    /** A few milliseconds. */
    private static final long LIGHT_STEPS = 1 << 19;

    private static final ThreadLocal<LongConsumer> METER = ThreadLocal.withInitial(() -> _ -> {});

    /** Not a {@code SqlException}, which would become one row's value. */
    private static final class Stopped extends RuntimeException {
        private static final long serialVersionUID = 1;

        Stopped(@Nullable RuntimeException reason) {
            super(null, reason, false, false);
        }
    }

    private final long mostSteps;
    private long spent;

    public Effort() {
        this(1);
    }

    /** For work that may take as much as so many turns. */
    public Effort(int turns) {
        mostSteps = turns * LIGHT_STEPS;
    }

    /** The steps that have been counted against it. */
    public long spent() {
        return Math.min(spent, mostSteps);
    }

    /** Gathers the steps of one computation. What is too little to be spent is free, as ordinary rows should be. */
    public static final class Tab {
        private long steps;

        /** Like {@link #spend}. */
        public void add(long more) {
            steps += more;
            if (steps >= GATHERED_STEPS) {
                long gathered = steps;
                steps = 0;
                spend(gathered);
            }
        }
    }

    /** Counts steps. It throws if the work is to be broken off. */
    public static void spend(long steps) {
        METER.get().accept(steps);
    }

    /** The work's result, or nothing if it was broken off because this effort is used up. It must be safe to run again. */
    public <T> Optional<T> ifLight(Supplier<T> work) {
        try {
            return Optional.of(metered(work, steps -> {
                spent += steps;
                if (spent > mostSteps) {
                    throw new Stopped(null);
                }
            }));
        } catch (Stopped _) {
            return Optional.empty();
        }
    }

    /** Runs work of any weight, and lets whatever the watch throws pass as it is. */
    public static <T extends @Nullable Object> T watched(Runnable watch, Supplier<T> work) {
        return metered(work, _ -> watch.run());
    }

    /** Runs work of any weight, and ends it with whatever the checkpoint throws. */
    public static <T extends @Nullable Object> T until(Runnable checkpoint, Supplier<T> work) {
        try {
            return metered(work, _ -> {
                try {
                    checkpoint.run();
                } catch (RuntimeException reason) {
                    throw new Stopped(reason);
                }
            });
        } catch (Stopped stopped) {
            throw stopped.getCause() instanceof RuntimeException reason ? reason : stopped;
        }
    }

    private static <T extends @Nullable Object> T metered(Supplier<T> work, LongConsumer meter) {
        LongConsumer outer = METER.get();
        METER.set(meter);
        try {
            return work.get();
        } finally {
            METER.set(outer);
        }
    }
}
