package io.freshet.worker.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import java.util.List;
import java.util.Optional;

/**
 * What two key ranges must agree on to exchange rows, or one key's rows could end up in two places without any error.
 *
 * @param build which fixes how keys are hashed and rows are laid out
 * @param plan a hash of the dataflow's operators, in order
 */
record Routing(String build, long plan) {
    static Routing of(String build, List<String> operators) {
        return new Routing(build, Hashing.hash(String.join("\n", operators).getBytes(UTF_8)));
    }

    /** How a peer's differs from this one, in words that follow the peer's name. Nothing if it doesn't. */
    Optional<String> differenceOf(Routing peer) {
        if (!peer.build.equals(build)) {
            return Optional.of("is of another build");
        }
        return peer.plan == plan ? Optional.empty() : Optional.of("has compiled another plan");
    }
}
