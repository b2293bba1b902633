package io.freshet.controller.placement;

import io.freshet.controller.placement.RangeReport.Phase;
import org.jspecify.annotations.Nullable;

/**
 * A run as its workers last reported it.
 *
 * @param sick whether one of its workers is among the {@link SickWorkers}
 * @param silentWorker one of its workers that has stopped reporting, and may or may not come back
 */
public record RunHealth(
        Phase phase,
        boolean leased,
        boolean sick,
        @Nullable String silentWorker,
        @Nullable String waitingFor) {
    /** Whether the run is working, or on its way to. */
    boolean isSound() {
        return !hasStopped() && silentWorker == null;
    }

    boolean hasStopped() {
        return phase.hasStopped();
    }

    boolean isReady() {
        return isSound() && phase == Phase.READY;
    }
}
