package io.freshet.controller.moments;

import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A source as the search for moments knows it: its probe, and how quickly it has been answering. */
final class Source {
    /** How long a prompt source may take over round one, and so the longest that it can hold up the others' commits. */
    static final Duration PROMPT = Duration.ofMillis(8);
    /** How long a near source may take: one across a network, or whose hold waits for commits in progress. */
    static final Duration NEAR = Duration.ofMillis(60);
    /** How long a slow source may take. */
    static final Duration SLOW = Duration.ofMillis(400);

    /** One that is late for so many attempts in a row is not just pausing. */
    private static final int MOST_UNHEARD = 3;

    private static final int MISSES_FORGIVEN = 1;
    private static final int ANSWERS_TO_COME_NEAR = 4;

    /** Which attempts the source takes part in. */
    enum Pace {
        /** Every attempt. */
        PROMPT,
        /** Patient attempts, which ask it before they hold the prompt sources. */
        NEAR,
        /** Only the most patient attempts, which ask it before they hold any other. */
        SLOW,
        /** Only attempts of its own, until it answers one. */
        SILENT
    }

    private final String name;
    private final SourceProbe probe;
    private SourceProbe.@Nullable Attempt lastGlance;
    private int misses;
    /** How many more quick answers it takes for a slow source to count as near. */
    private int farness;

    private long quickestNanos = Long.MAX_VALUE / 2;
    /** How many attempts in a row have done without its answer. */
    private int unheard;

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
        if (misses <= MISSES_FORGIVEN) {
            return Pace.PROMPT;
        }
        return farness > 0 ? Pace.SLOW : Pace.NEAR;
    }

    /** Whether the way there is short, however long its holds take. */
    boolean isClose() {
        return quickestNanos <= PROMPT.toNanos();
    }

    /** About the least that round one has taken of late. */
    long roundTripNanos() {
        return Math.min(quickestNanos, SLOW.toNanos());
    }

    /** Takes the last position that it has told of, in place of its answer to this attempt. */
    OptionalLong doWithoutAnswer(SourceProbe.Attempt part) {
        return ++unheard > MOST_UNHEARD ? OptionalLong.empty() : part.useLastTold();
    }

    void answered(Duration took) {
        unheard = 0;
        silent = false;
        quickestNanos = Math.min(took.toNanos(), quickestNanos + quickestNanos / 8);
        misses = took.compareTo(PROMPT) <= 0 ? 0 : MISSES_FORGIVEN + 1;
        farness = took.compareTo(NEAR) <= 0 ? Math.max(farness - 1, 0) : ANSWERS_TO_COME_NEAR;
    }

    void missed(Duration patience) {
        misses = Math.min(misses + 1, MISSES_FORGIVEN + 1);
        farness = patience.compareTo(NEAR) >= 0 ? ANSWERS_TO_COME_NEAR : farness;
        silent |= patience.compareTo(SLOW) >= 0;
    }
}
