package io.freshet.controller.placement;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** What has become of shadows, and of the seals that waited for them. */
record ShadowCounters(Counter started, Counter sealed, Counter dropped, Counter prepared, Counter unprepared) {
    static ShadowCounters in(MeterRegistry metrics) {
        return new ShadowCounters(
                shadows(metrics, "started"),
                shadows(metrics, "sealed"),
                shadows(metrics, "dropped"),
                seals(metrics, true),
                seals(metrics, false));
    }

    private static Counter shadows(MeterRegistry metrics, String outcome) {
        return Counter.builder("freshet.shadows")
                .description("Shadows that were started, that computed their transaction's seal, and that were dropped")
                .tag("outcome", outcome)
                .register(metrics);
    }

    private static Counter seals(MeterRegistry metrics, boolean prepared) {
        return Counter.builder("freshet.seals.released")
                .description("Big transactions that were let commit, by whether every group had computed them ahead")
                .tag("prepared", Boolean.toString(prepared))
                .register(metrics);
    }
}
