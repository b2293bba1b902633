package io.freshet.controller.moments;

import java.time.Duration;
import java.util.List;

/**
 * Whether the attempts on one circle of many sources are quick or thorough. A quick one does without late answers, which works if their sources
 * were paused. One whose messages were delayed has gone on committing, and among 30 on a busy network that spoils nearly every attempt.
 * A thorough one holds them all until the last has answered. {@code journal/one-firm-on-machines.md} has the measurements.
 */
final class Manner {
    /** A hold lasts 100 ms at most, and round two has yet to travel. */
    static final Duration PATIENCE = Duration.ofMillis(80);

    private static final long QUICK_TRIAL_MICROS = 120_000;

    /** A source that always takes longer than the patience gets into moments only by the quick manner's waves. */
    private static final long THOROUGH_TRIAL_MICROS = 500_000;

    /** Thorough attempts delay commits, so quick ones get another chance after this. */
    private static final long LONGEST_THOROUGH_MICROS = 10_000_000;

    private boolean isThorough;
    private long changedMicros;

    /** The attempts at all the sources since one last succeeded, and when the first began. */
    private int attempts;

    private long sinceMicros;

    /** Whether the next attempt on these sources, none of which is silent, is to be thorough. */
    boolean isThorough(List<Source> heard, long nowMicros) {
        boolean hasFailed =
                attempts > 1 && nowMicros - sinceMicros >= (isThorough ? THOROUGH_TRIAL_MICROS : QUICK_TRIAL_MICROS);
        boolean wanted = isThorough ? !hasFailed && nowMicros - changedMicros < LONGEST_THOROUGH_MICROS : hasFailed;
        if (isThorough
                != (wanted && heard.size() > Attempt.FEW && heard.stream().allMatch(Manner::suits))) {
            isThorough = !isThorough;
            changedMicros = nowMicros;
            attempts = 0;
        }
        return isThorough;
    }

    void onAttempt(long nowMicros) {
        if (attempts++ == 0) {
            sinceMicros = nowMicros;
        }
    }

    void onSuccess() {
        attempts = 0;
    }

    /** Followed databases take turns of their own, and a distant source would keep all the others held. */
    private static boolean suits(Source source) {
        return source.roundTripNanos() <= PATIENCE.toNanos() / 2
                && !source.probe().holdStopsCommits()
                && source.probe().remedy() == null;
    }
}
