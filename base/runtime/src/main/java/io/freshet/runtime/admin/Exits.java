package io.freshet.runtime.admin;

import java.time.Duration;
import java.util.Optional;

/** How a node that ends on request tells its agent, through its exit status, how long to leave it down. */
public final class Exits {
    /** Statuses above 125 belong to shells and signals. */
    public static final int MAX_SECONDS_DOWN = 25;

    private static final int RESTART_AT_ONCE = 100;

    private Exits() {}

    /** The status with which a node asks for that wait. */
    public static int statusFor(int secondsDown) {
        return RESTART_AT_ONCE + Math.clamp(secondsDown, 0, MAX_SECONDS_DOWN);
    }

    /** The wait that a node asked for, or nothing if it ended for another reason. */
    public static Optional<Duration> timeDown(int status) {
        int seconds = status - RESTART_AT_ONCE;
        return seconds >= 0 && seconds <= MAX_SECONDS_DOWN
                ? Optional.of(Duration.ofSeconds(seconds))
                : Optional.empty();
    }
}
