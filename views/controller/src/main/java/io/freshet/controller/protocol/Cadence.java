package io.freshet.controller.protocol;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.time.Duration;

/**
 * How often the workers and the controller's leader show each other that they are alive. The leader hears every worker,
 * so the more there are, the more seldom each. A standby's takeover doesn't wait for any of this.
 *
 * @param slowness 1 on a small cluster
 */
public record Cadence(int slowness) {
    private static final int WORKERS_A_STEP = 50;
    private static final int SLOWEST = 32;
    private static final Duration LOOK = Duration.ofMillis(100);
    private static final Duration KEEP_ALIVE = Duration.ofMillis(250);
    private static final Duration LONGEST_KEEP_ALIVE = Duration.ofSeconds(2);

    /** Without standbys, freshness depends on how soon the leader misses a worker, so it never slows down. */
    public static Cadence of(ClusterConfig config) {
        int workers = config.names(Role.WORKER).size();
        return new Cadence(
                config.get(ClusterSetting.STANDBYS) == 0
                        ? 1
                        : Math.clamp(Math.ceilDiv(workers, WORKERS_A_STEP), 1, SLOWEST));
    }

    /** How often a range looks for changes to report. Range 0 speaks for its run, so it never slows down. */
    public Duration look(int range) {
        return range == 0 ? LOOK : LOOK.multipliedBy(slowness);
    }

    /** How often a worker reports when nothing has changed. */
    public Duration keepAlive() {
        Duration slowed = KEEP_ALIVE.multipliedBy(slowness);
        return slowed.compareTo(LONGEST_KEEP_ALIVE) < 0 ? slowed : LONGEST_KEEP_ALIVE;
    }

    /** The same for a worker that has no runs, which nobody is in a hurry to miss. */
    public Duration idleKeepAlive() {
        return KEEP_ALIVE.multipliedBy(slowness);
    }

    /** How much longer than on a small cluster a worker may take to find the leader. */
    public Duration grace() {
        return KEEP_ALIVE.multipliedBy(slowness - 1L);
    }
}
