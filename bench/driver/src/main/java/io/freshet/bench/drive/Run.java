package io.freshet.bench.drive;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Source;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import org.jspecify.annotations.Nullable;

/**
 * Where the clients of one run report to.
 *
 * @param history null if the run's answers won't be recomputed, as in the demo, which has no end
 * @param viewsMayChange whether somebody may drop or replace any view, as the demo's user may
 */
public record Run(
        Supervisor supervisor,
        Meters meters,
        Findings findings,
        @Nullable History history,
        Copy copy,
        boolean viewsMayChange) {
    Acks acks(Source source) {
        return meters.acks(copy.source(source));
    }

    /** Whether a client should keep what it is shown at this time for the oracle. */
    boolean takesSamplesAt(long time) {
        return history != null && meters.window().contains(time);
    }
}
