package io.freshet.checker;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Fault;
import io.freshet.checker.fault.Limits;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.measure.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * What clients went through from a blow until the cluster was whole again.
 *
 * @param untilCurrent from the fault's end until clients were current
 * @param untilWhole from the fault's end until the cluster was whole
 * @param succeeded whether both came to pass
 */
record Recovery(
        Limits limits,
        Waits waits,
        Duration untilCurrent,
        Duration untilWhole,
        Map<Meter.Route, Set<String>> reasons,
        boolean succeeded) {
    /** Time for the clients of a gateway that has come back to return to it. */
    private static final int SETTLING_SECONDS = 1;

    /** Waits out a fault that has just ended, and closes the waits that were opened before it. */
    static Recovery await(
            Fault.Aftermath aftermath, Waits waits, Context context, Inspector inspector, BooleanSupplier awaitCurrent)
            throws IOException {
        long endedAt = System.nanoTime();
        boolean isCurrent = awaitCurrent.getAsBoolean();
        Duration untilCurrent = Duration.ofNanos(System.nanoTime() - endedAt);
        boolean isWhole = inspector.awaitWhole();
        Duration untilWhole = Duration.ofNanos(System.nanoTime() - endedAt);
        aftermath.cleanUp().run();
        context.gateways().clearStrikes();
        Pause.seconds(SETTLING_SECONDS);
        context.meter().close(waits);
        return new Recovery(
                aftermath.limits(),
                waits,
                untilCurrent,
                untilWhole,
                context.meter().takeReasons(),
                isCurrent && isWhole);
    }

    void checkTimes(Verdict verdict) {
        limits.check(waits, untilCurrent, reasons, verdict);
    }

    /** The times that every {@code RESULT} line has. */
    String figures() {
        return "freshness_ms=%d unaffected_ms=%d resumed_ms=%d write_ms=%d recover_ms=%d"
                .formatted(
                        waits.worst(Wait.Kind.FRESHNESS).toMillis(),
                        limits.worstFreshness(waits).toMillis(),
                        waits.worst(Wait.Kind.RESUMED).toMillis(),
                        waits.worst(Wait.Kind.WRITE).toMillis(),
                        untilCurrent.toMillis());
    }
}
