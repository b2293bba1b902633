package io.freshet.gateway.console;

import io.freshet.controller.load.HotKey;
import io.freshet.gateway.monitor.Freshness;
import io.freshet.gateway.monitor.LeaseState;
import io.freshet.gateway.monitor.NodeState;
import io.freshet.gateway.monitor.Overview;
import io.freshet.gateway.monitor.SourceState;
import io.freshet.gateway.system.SinkState;
import io.freshet.gateway.system.ViewState;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.roll.Vitals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the page asks for once a second. */
public record ConsoleState(
        String gateway,
        String user,
        boolean administrator,
        long atMs,
        boolean controllerReachable,
        List<Freshness> history,
        List<SourceState> sources,
        List<SinkState> sinks,
        List<View> views,
        List<Node> nodes,
        List<LeaseState> leases,
        List<HotKey> hotKeys,
        @Nullable Exhibit exhibit) {

    record View(
            String name,
            List<String> sources,
            @Nullable Long lagMs,
            @Nullable String waitingFor,
            boolean failing,
            @Nullable Double cores,
            @Nullable Long stateBytes,
            @Nullable Long diskBytes,
            @Nullable Long storedRows,
            @Nullable Long storedBytes,
            boolean silentStore,
            @Nullable Integer fillPercent,
            @Nullable String replacement) {

        static View of(ViewState state) {
            return new View(
                    state.view().name(),
                    state.view().sources(),
                    state.lagMillis(),
                    state.waitingFor(),
                    state.failing(),
                    state.cpuCores(),
                    state.stateBytes(),
                    state.diskBytes(),
                    state.storedRows(),
                    state.storedBytes(),
                    state.hasSilentStore(),
                    state.fillPercent(),
                    state.replacement());
        }
    }

    /** @param usage null if the node is silent */
    record Node(
            String name,
            String role,
            String machine,
            boolean ready,
            boolean leader,
            String detail,
            @Nullable Usage usage,
            @Nullable Long silentMs) {

        static Node of(NodeState node) {
            NodeSpec spec = node.spec();
            Vitals vitals = node.vitals();
            return new Node(
                    spec.name(),
                    spec.role().label(),
                    spec.machine(),
                    node.isReady(),
                    node.isLeader(),
                    vitals == null ? "" : vitals.status().detail(),
                    vitals == null
                            ? null
                            : new Usage(vitals.milliCores() / 1000.0, vitals.heapBytes(), vitals.maxHeapBytes()),
                    node.silentMillis());
        }
    }

    record Usage(double cores, long heapBytes, long maxHeapBytes) {}

    /** Its history starts {@code after} the last second that the page has. */
    public static ConsoleState of(String gateway, Overview overview, long after, @Nullable Exhibit exhibit) {
        return new ConsoleState(
                gateway,
                overview.user().name(),
                overview.isAdministrator(),
                overview.atMillis(),
                overview.controllerReachable(),
                overview.history().after(after),
                overview.sources(),
                overview.sinks(),
                overview.views().stream().map(View::of).toList(),
                overview.nodes().stream().map(Node::of).toList(),
                overview.leases(),
                overview.hotKeys(),
                overview.user().isSuperuser(overview.catalog()) ? exhibit : null);
    }
}
