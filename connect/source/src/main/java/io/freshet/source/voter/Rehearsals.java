package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Says when a follower has a {@link Rehearsal}. It runs no statement otherwise, and would meet a lost primary's backlog with cold code.
 * {@code journal/losing-a-primary.md} has the measurements.
 */
public final class Rehearsals {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** By then a cluster has started, and no longer needs every core. */
    private static final int PERIODS_BEFORE_BRIEF = 8;

    /** Enough for the first compiler and for method handles to be specialised, and too few for the second compiler. */
    private static final int BRIEF_TRANSACTIONS = 600;

    /** Enough for the second compiler. */
    private static final int THOROUGH_TRANSACTIONS = 50_000;

    /** Cold code keeps up with fewer commits in a period. */
    private static final int BUSY_COMMITS = 4000;

    /** The JVM drops compiled code that it has long had no use for. */
    private static final int PERIODS_BETWEEN_THOROUGH = 900;

    /** Some settings slow any primary down. */
    private static final Duration LONGEST = Duration.ofMinutes(1);

    private final Env env;
    private final Supplier<NodeStatus> status;
    private long periods;
    private long thoroughFrom;
    private long position;

    private Rehearsals(Env env, Supplier<NodeStatus> status) {
        this.env = env;
        this.status = status;
    }

    /** Watches the voter that has this status. */
    public static void start(Env env, Supplier<NodeStatus> status) {
        env.every(PERIOD, new Rehearsals(env, status)::review);
    }

    private void review() {
        NodeStatus now = status.get();
        boolean isBusy = position > 0 && now.position() - position >= BUSY_COMMITS;
        position = now.position();
        periods++;
        if (isBusy && !now.leader() && periods >= thoroughFrom) {
            thoroughFrom = periods + PERIODS_BETWEEN_THOROUGH;
            rehearse(THOROUGH_TRANSACTIONS);
        } else if (periods == PERIODS_BEFORE_BRIEF && thoroughFrom == 0) {
            rehearse(BRIEF_TRANSACTIONS);
        }
    }

    private void rehearse(int transactions) {
        Env own = env.fork("rehearsal");
        own.execute(() -> {
            own.schedule(LONGEST, own::close);
            Rehearsal.start(own, transactions, _ -> own.close());
        });
    }
}
