package io.freshet.controller;

import io.freshet.runtime.config.NodeSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Knows which gateways have heard that they are draining, and so close their sessions by themselves. Any other may serve on. If it
 * were taken out, no REVOKE would wait for it, so only a command that has seen it stopped may do that.
 */
final class DrainingGateways {
    private static final long BEING_ASKED = Long.MAX_VALUE;

    private final ControllerState state;
    private final CatalogDesk desk;
    private final CatalogSpread spread;

    /** For each, a version of the catalog that was sent after the word of its drain. Gateways answer each version. */
    private final Map<NodeSpec, Long> asked = new HashMap<>();

    DrainingGateways(ControllerState state, CatalogDesk desk, CatalogSpread spread) {
        this.state = state;
        this.desk = desk;
        this.spread = spread;
    }

    /** One that is brought back must hear of its next drain anew. */
    void membershipChanged() {
        asked.keySet().retainAll(state.membership().nodes());
    }

    boolean mayServeOn(NodeSpec gateway) {

        if (asked.putIfAbsent(gateway, BEING_ASKED) == null) {
            desk.change(List.of(), () -> asked.put(gateway, state.catalog().version()));
        }
        return spread.behind(asked.getOrDefault(gateway, BEING_ASKED)).contains(gateway.name());
    }
}
