package io.freshet.sinks.run;

import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.mirror.Mirror;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.function.BiFunction;

/**
 * What the sinks of one gateway work with.
 *
 * @param loop one of their own, since a big change keeps it busy
 * @param shown gives a frontier as this cluster's clients see it
 * @param pieceBytes how much of a load goes into one transaction
 */
public record SinkEnv(
        Env loop,
        ControllerClient controller,
        Mirror mirror,
        Targets targets,
        BiFunction<Frontier, ViewDef, Frontier> shown,
        long pieceBytes) {
    public static final long USUAL_PIECE_BYTES = 4 << 20;

    /** How long a target may stay silent, until it has proved to be slow. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Runs {@link Target#rehearse} off the loop, on a connection of its own. */
    void rehearse(SinkDef sink, ViewDef view) {
        loop.offload(
                () -> {
                    try (Target target = targets.open(sink.destination(), SinkColumns.of(sink, view), PATIENCE)) {
                        target.rehearse();
                    } catch (TargetException | RuntimeException _) {
                        // The target's next holder meets the same trouble, and reports it.
                    }
                },
                () -> {});
    }

    ViewVersion versionAt(Moment moment, ViewDef view) {
        return new ViewVersion(shown.apply(moment.frontier(), view), moment.seq());
    }
}
