package io.freshet.gateway.monitor;

import io.freshet.controller.load.HotKey;
import io.freshet.gateway.system.SinkState;
import io.freshet.gateway.system.ViewState;
import java.util.List;

/** The whole cluster at one time, and its views' lags until then. */
record Sample(
        long begunNanos,
        long catalogVersion,
        boolean controllerReachable,
        List<ViewState> views,
        List<SourceState> sources,
        List<SinkState> sinks,
        List<NodeState> nodes,
        List<LeaseState> leases,
        List<HotKey> hotKeys,
        List<LagHistory.Second> history) {
    Sample withViews(List<ViewState> later) {
        return new Sample(
                begunNanos,
                catalogVersion,
                controllerReachable,
                later,
                sources,
                sinks,
                nodes,
                leases,
                hotKeys,
                history);
    }
}
