package io.freshet.runtime.health;

import java.time.Duration;
import java.util.Locale;

/** A way in which a node can be sick, gravest first. */
public enum Symptom {
    SLOW_CPU(5, 4, Duration.ofMillis(90), "its work takes %.0f times its CPU time"),
    SLOW_DISK(100, 8, Duration.ofSeconds(2), "its disk takes %.0f ms to sync"),
    PACKET_LOSS(3, 4, Duration.ofSeconds(4), "it has to send %.0f%% of its packets again");

    private final double least;
    private final double timesPeer;
    private final Duration patience;
    private final String wording;

    Symptom(double least, double timesPeer, Duration patience, String wording) {
        this.least = least;
        this.timesPeer = timesPeer;
        this.patience = patience;
        this.wording = wording;
    }

    /** How long it must last before any work is moved. */
    Duration patience() {
        return patience;
    }

    /** In words for an operator. */
    public String describe(Health health) {
        return String.format(Locale.ROOT, wording, figure(health));
    }

    boolean shows(Health own, Health peer) {
        return figure(own) >= Math.max(least, timesPeer * figure(peer));
    }

    private double figure(Health health) {
        return switch (this) {
            case SLOW_CPU -> health.slowdown();
            case SLOW_DISK -> health.syncMillis();
            case PACKET_LOSS -> health.lossPercent();
        };
    }
}
