package io.freshet.kafka.feed;

import java.util.Optional;
import org.apache.kafka.common.Node;

/** A partition's leader during one epoch, which is -1 on brokers that have none. A request that names it is refused in any other. */
record Leader(Node node, int epoch) {
    Optional<Integer> fence() {
        return Optional.of(epoch).filter(known -> known >= 0);
    }
}
