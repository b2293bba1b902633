package io.freshet.checker.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CancellationException;

/** Sleeps. An interrupt cancels the caller. */
public final class Pause {
    private Pause() {}

    public static void millis(long millis) {
        try {
            Thread.sleep(Duration.ofMillis(millis));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }

    public static void until(Instant time) {
        millis(Math.max(0, Duration.between(Instant.now(), time).toMillis()));
    }

    public static void seconds(long seconds) {
        millis(seconds * 1000);
    }
}
