package io.freshet.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.NodeProcess;
import io.freshet.runtime.roll.Heard;
import io.freshet.servers.ReservedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SteeringTest {
    private static final String NODE = "controller-1";

    @TempDir
    private Path dir;

    /** Both starts are in this JVM, so they have one pid, as in a container. */
    @Test
    void seesARestartThatKeepsThePid() throws IOException {
        ClusterConfig config = ClusterConfig.of(List.of(NodeSpec.controller(1, "127.0.0.1", ReservedPorts.next())));
        config.save(dir.resolve(ClusterConfig.FILE_NAME));
        try (Admin admin = new Admin(config);
                Steering steering = new Steering(LocalCluster.open(dir), _ -> {})) {
            CompletableFuture<Void> restarted;
            try (NodeProcess _ = start(config, NODE)) {
                steering.awaitReady(List.of(NODE), Map.of());
                Map<String, Long> earlier = admin.client().starts(List.of(NODE));
                restarted = CompletableFuture.runAsync(() -> steering.awaitReady(List.of(NODE), earlier));
                assertThat(restarted.copy()).failsWithin(Duration.ofSeconds(1));
            }
            try (NodeProcess _ = start(config, NODE)) {
                assertThat(restarted).succeedsWithin(Duration.ofMinutes(1));
            }
        }
    }

    @Test
    void aGatewayLeavesOnlyOnceAnotherServes() throws IOException {
        ClusterConfig config = ClusterConfig.of(
                List.of(NodeSpec.controller(1, "127.0.0.1", ReservedPorts.next()), gateway(1), gateway(2), gateway(3)));
        config.save(dir.resolve(ClusterConfig.FILE_NAME));
        try (NodeProcess _ = start(config, "gateway-3");
                Steering steering = new Steering(LocalCluster.open(dir), _ -> {})) {
            CompletableFuture<Void> mayLeave =
                    CompletableFuture.runAsync(() -> steering.awaitStandIns(List.of("gateway-3")));
            assertThat(mayLeave.copy()).failsWithin(Duration.ofSeconds(2));
            try (NodeProcess _ = start(config, "gateway-2")) {
                assertThat(mayLeave).succeedsWithin(Duration.ofMinutes(1));
            }
        }
    }

    @Test
    void aGatewayThatOnlyACutOffVoterHearsIsNoStandIn() throws IOException {
        ClusterConfig config = ClusterConfig.of(
                List.of(NodeSpec.controller(1, "127.0.0.1", ReservedPorts.next()), gateway(1), gateway(2)));
        AtomicBoolean hasLeader = new AtomicBoolean(true);
        try (Admin admin = new Admin(config);
                NodeProcess _ = start(config, NODE, hasLeader::get);
                NodeProcess _ = start(config, "gateway-2")) {
            StandIns standIns = new StandIns(admin);
            BooleanSupplier mayLeave =
                    () -> standIns.obstacleTo(List.of("gateway-1")).isEmpty();
            assertThat(Poll.until(
                            () -> admin.rollInTouch().containsKey("gateway-2") && mayLeave.getAsBoolean(),
                            Duration.ofMinutes(1)))
                    .isTrue();

            hasLeader.set(false);
            Heard last = admin.rollInTouch().get("gateway-2");
            assertThat(Poll.until(() -> last.isOverdue(System.nanoTime()), Duration.ofMinutes(1)))
                    .isTrue();
            assertThat(Poll.until(mayLeave, Duration.ofSeconds(2))).isFalse();
        }
    }

    private static NodeSpec gateway(int number) {
        return NodeSpec.gateway(number, "127.0.0.1", ReservedPorts.next(), ReservedPorts.next(), ReservedPorts.next());
    }

    private NodeProcess start(ClusterConfig config, String node) throws IOException {
        return start(config, node, () -> true);
    }

    private NodeProcess start(ClusterConfig config, String node, BooleanSupplier isReady) throws IOException {
        return NodeProcess.start(
                config,
                node,
                dir.resolve(node),
                _ -> () -> new NodeStatus(isReady.getAsBoolean(), false, 0, ""),
                _ -> {});
    }
}
