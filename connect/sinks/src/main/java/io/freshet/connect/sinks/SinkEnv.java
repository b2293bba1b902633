package io.freshet.connect.sinks;

import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.mirror.Mirror;
import io.freshet.runtime.Env;
import java.util.function.UnaryOperator;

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
        UnaryOperator<Frontier> shown,
        long pieceBytes) {
    public static final long USUAL_PIECE_BYTES = 4 << 20;

    ViewVersion versionAt(Moment moment) {
        return new ViewVersion(shown.apply(moment.frontier()), moment.seq());
    }
}
