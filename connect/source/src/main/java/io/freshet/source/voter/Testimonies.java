package io.freshet.source.voter;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.source.wire.WitnessProtocol;
import java.util.HashMap;
import java.util.Map;

/** What the gateways have told this primary of the log. Every answer that a client has had went through one of them. */
final class Testimonies {
    private final ReplicatedGroup<?> group;
    private final Map<String, WitnessProtocol.Testimony> byGateway = new HashMap<>();

    Testimonies(ReplicatedGroup<?> group) {
        this.group = group;
    }

    void hear(String gateway, WitnessProtocol.Testimony testimony) {
        byGateway.put(gateway, testimony);
    }

    boolean showALoss() {
        return !byGateway.values().stream()
                .flatMap(told -> told.seen().stream())
                .allMatch(group::continues);
    }
}
