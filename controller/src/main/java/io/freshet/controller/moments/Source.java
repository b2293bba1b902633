package io.freshet.controller.moments;

import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A source as the search for moments knows it: its probe, and how quickly it has been answering. */
final class Source {
    /** How long a prompt source may take over round one, and so the longest that it can hold up the others' commits. */
    static final Duration PROMPT = Duration.ofMillis(8);
    /** How long a slow source may take. */
    static final Duration SLOW = Duration.ofMillis(400);

    private static final int MISSES_FORGIVEN = 1;

    /** Which attempts the source takes part in. */
    enum Pace {
        /** Every attempt. */
        PROMPT,
        /** Patient attempts, which ask it before they hold the prompt sources. */
        SLOW,
        /** Only attempts of its own, until it answers one. */
        SILENT
    }

    private final String name;
    private final SourceProbe probe;
    private SourceProbe.@Nullable Attempt lastGlance;
    private int misses;
    private boolean silent;
    private boolean dropped;

    Source(String name, SourceProbe probe) {
        this.name = name;
        this.probe = probe;
    }

    String name() {
        return name;
    }

    SourceProbe probe() {
        return probe;
    }

    /** Asks for the head without holding the source. The answer may never come. */
    void glance(LongConsumer position) {
        if (lastGlance != null) {
            lastGlance.abandon();
        }
        lastGlance = probe.begin(Duration.ZERO, position);
    }

    void drop() {
        dropped = true;
    }

    boolean isDropped() {
        return dropped;
    }

    Pace pace() {
        if (silent || !probe.isResponsive()) {
            return Pace.SILENT;
        }
        return misses > MISSES_FORGIVEN ? Pace.SLOW : Pace.PROMPT;
    }

    void answered(Duration took) {
        silent = false;
        misses = took.compareTo(PROMPT) <= 0 ? 0 : MISSES_FORGIVEN + 1;
    }

    void missed(Duration patience) {
        misses = Math.min(misses + 1, MISSES_FORGIVEN + 1);
        silent |= patience.compareTo(SLOW) >= 0;
    }
}
