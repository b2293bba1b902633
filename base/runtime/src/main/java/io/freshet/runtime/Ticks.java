package io.freshet.runtime;

import java.time.Duration;

/**
 * Decides whether requests wait for a tick, so that they share a wake-up, a message or a sync. That is nearly free for clients
 * that come at their own pace, but slows those that send a request only once they have the last one's answer. The two can't be told
 * apart in advance. So this measures the rate without ticks, tries them, and keeps them for as long as the rate holds up.
 * One client alone never waits. {@code journal/ticks.md} has the measurements.
 */
public final class Ticks {
    private static final long WINDOW_NANOS = Duration.ofMillis(200).toNanos();

    /** A rate that has halved shows sooner. */
    private static final long SHORT_WINDOW_NANOS = WINDOW_NANOS / 4;

    /** After so many windows the rate without ticks is measured again. */
    private static final int WINDOWS_PER_TRIAL = 50;

    private static final int WINDOWS_OF_PROOF = 2;
    private static final long FIRST_REST_NANOS = WINDOW_NANOS;
    private static final long LONGEST_REST_NANOS = Duration.ofSeconds(6).toNanos();
    private static final double KEPT_SHARE = 0.9;

    private final long tickNanos;
    private long windowStart;
    private int requests;
    private int changesOfClient;
    private long lastClient;

    /** How many requests a window had without ticks, or 0 while there are none. */
    private double freeRequests;

    private double lastRequests;
    private boolean wasLow;
    private int windows;
    private long restNanos = FIRST_REST_NANOS;
    private long restUntil;

    public Ticks(Duration tick, long nowNanos) {
        this.tickNanos = tick.toNanos();
        this.windowStart = nowNanos;
        this.restUntil = nowNanos;
    }

    /** Counts a request. Those that follow each other's answers must name the same client. */
    public void note(long client) {
        requests++;
        changesOfClient += client == lastClient ? 0 : 1;
        lastClient = client;
    }

    /** The length of a tick, or 0 if requests are to be served at once. */
    public long nanos(long nowNanos) {
        long elapsed = nowNanos - windowStart;
        if (elapsed >= SHORT_WINDOW_NANOS) {
            double perWindow = (double) requests * WINDOW_NANOS / elapsed;
            if (elapsed >= WINDOW_NANOS || (perWindow < freeRequests / 2 && !mayBeHeldUp())) {
                freeRequests = freeRequests == 0 ? tryTicks(nowNanos, perWindow) : judgeTicks(nowNanos, perWindow);
                lastRequests = perWindow;
                windowStart = nowNanos;
                requests = 0;
                changesOfClient = 0;
            }
        }
        return freeRequests == 0 ? 0 : tickNanos;
    }

    /** Whether ticks have cut the rate twice in a row, so that the clients must be waiting for each answer. */
    public boolean slowClients() {
        return restNanos > 4 * FIRST_REST_NANOS;
    }

    /** Whether a fall in the rate may be a pause of the answers, for which the next window will make up. */
    private boolean mayBeHeldUp() {
        return windows >= WINDOWS_OF_PROOF && !wasLow && (requests == 0 || hasManyClients());
    }

    private boolean hasManyClients() {
        return changesOfClient > requests / 4;
    }

    private double tryTicks(long nowNanos, double perWindow) {
        windows = 0;
        wasLow = false;
        boolean wouldShare = perWindow * tickNanos / WINDOW_NANOS >= 2 && hasManyClients();
        // The rate after a stall is no measure of what is to come.
        boolean isSteady = Math.abs(perWindow - lastRequests) <= (1 - KEPT_SHARE) * perWindow + chance(perWindow);
        return wouldShare && isSteady && nowNanos - restUntil >= 0 ? perWindow : 0;
    }

    private double judgeTicks(long nowNanos, double perWindow) {
        double chance = chance(freeRequests);
        boolean isLow = perWindow < Math.max(freeRequests / 2, KEPT_SHARE * freeRequests - chance);
        boolean isExcused = perWindow >= freeRequests / 2 && mayBeHeldUp();
        boolean makesUp = wasLow;
        wasLow = isLow;
        if (isLow && !isExcused) {
            // A rate that held up at first has fallen for some other reason.
            if (windows == 0) {
                restUntil = nowNanos + restNanos;
                restNanos = Math.min(LONGEST_REST_NANOS, 4 * restNanos);
            }
            return 0;
        }
        if (++windows == WINDOWS_OF_PROOF) {
            restNanos = FIRST_REST_NANOS;
        }
        // New clients may be of the other kind.
        boolean hasGrown = perWindow > 1.25 * freeRequests + chance && !makesUp;
        return hasGrown || windows == WINDOWS_PER_TRIAL ? 0 : freeRequests;
    }

    /** Two standard deviations of the difference of two Poisson counts. */
    private static double chance(double count) {
        return 2 * Math.sqrt(2 * count);
    }
}
