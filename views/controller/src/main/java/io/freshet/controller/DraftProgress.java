package io.freshet.controller;

import io.freshet.core.Moment;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Tells when drafts have caught up with their sources, as far as their steps allow. */
final class DraftProgress {
    /** A draft that is this close to the latest moment of its sources has caught up. */
    private static final long CURRENT_MICROS = 500_000;

    /** A draft whose steps are long is never that close. After this long, it is enough that it keeps up. */
    private static final long PATIENCE_MICROS = 5_000_000;

    private static final long KEEPING_UP_MICROS = 10_000_000;

    /** Two steps are in hand, one is published, and a new holder may have to repeat one. */
    private static final int KEEPING_UP_STEPS = 4;

    /** For each draft, the latest tick when it was first asked about. A slow one's lease may change hands many times after that. */
    private final Map<Long, Long> settledAt = new HashMap<>();

    /** For the first draft of each switch, the tick at which some of its drafts were first current while others were not. */
    private final Map<Long, Long> partlyCurrentAt = new HashMap<>();

    void keepOnly(Collection<Long> drafts) {
        partlyCurrentAt.keySet().retainAll(drafts);
        settledAt.keySet().retainAll(drafts);
    }

    /** Whether the current drafts of this one's switch have been waiting for the others for long. */
    boolean hasWaitedForOthers(long firstDraft, long tickMicros) {
        return tickMicros - partlyCurrentAt.computeIfAbsent(firstDraft, _ -> tickMicros) > PATIENCE_MICROS;
    }

    /** Judges a settled draft, whose steps take this long. */
    boolean hasCaughtUp(long draft, Moment published, Moment latest, long stepMicros) {
        long since = settledAt.computeIfAbsent(draft, _ -> latest.tickMicros());
        long tolerance = published.tickMicros() - since > PATIENCE_MICROS
                ? Math.max(KEEPING_UP_MICROS, KEEPING_UP_STEPS * stepMicros)
                : CURRENT_MICROS;
        return latest.tickMicros() - published.tickMicros() < tolerance;
    }
}
