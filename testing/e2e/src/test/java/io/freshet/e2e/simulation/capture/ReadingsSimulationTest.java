package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.capture.CaptureNode;
import io.freshet.capture.CaptureProbes;
import io.freshet.capture.log.CaptureClient;
import io.freshet.catalog.CatalogChange;
import io.freshet.connect.api.Connectors;
import io.freshet.connect.api.SourceStatus;
import io.freshet.controller.ControllerNode;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.postgres.probe.FirstReadings;
import io.freshet.postgres.probe.PrimaryReadings;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Visibility;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two sources follow one model database. */
class ReadingsSimulationTest {
    private final Simulation sim = new Simulation(1, CaptureScenario.config());
    private final ModelCluster cluster = new ModelCluster(sim, "a", 1, false);
    private final Env client = sim.tool("client");
    private final ControllerClient controller = new ControllerClient(client, _ -> {});

    ReadingsSimulationTest() {
        for (String node : sim.config().names(Role.CAPTURE)) {
            sim.node(node).start(env -> CaptureNode.start(env, connectors()));
        }
        for (String node : sim.config().names(Role.CONTROLLER)) {
            sim.node(node).start(env -> ControllerNode.start(env, new CaptureProbes(connectors())));
        }
        await(controller.changeCatalog(List.of(
                new CatalogChange.CreateSource(cluster.source),
                new CatalogChange.CreateSource(PostgresSourceOptions.define(2, "b", cluster.source.servers(), "p")))));
    }

    @Test
    void noMomentHasATransactionInOneSourceAndNotInTheOther() {
        write();
        write();
        Set<Frontier> joint = new HashSet<>();
        while (joint.size() < 300) {
            Frontier frontier = await(controller.takeMoment()).frontier().withoutTime();
            if (frontier.hasAll(List.of("a", "b"))) {
                joint.add(frontier);
                assertThat(cluster.primary().log)
                        .noneMatch(commit -> (commit.position <= frontier.position("a"))
                                != (commit.position <= frontier.position("b")));
            }
        }
    }

    @Test
    void readingsThatAreOpenWhenASourceIsAlteredGetAVerdict() {
        CaptureClient capture = new CaptureClient(client, cluster.source);
        sim.runUntil(() -> capture.status() != null && capture.status().state() == SourceStatus.State.STREAMING);
        CompletableFuture<SourceProbe.Verdict> verdict = new CompletableFuture<>();
        long far = Long.MAX_VALUE;
        capture.judge(
                new PrimaryReadings.Pair(cluster.primary().timeline, far, 0, new Visibility(0, List.of()), far)
                        .encode(),
                verdict::complete);
        sim.runFor(Duration.ofSeconds(1));
        assertThat(verdict).isNotDone();

        await(controller.changeCatalog(List.of(new CatalogChange.AlterSource(cluster.source.resynced()))));
        sim.runFor(Duration.ofSeconds(1));
        assertThat(verdict).isCompletedWithValue(new SourceProbe.Verdict.Moved());
    }

    private Connectors connectors() {
        FirstReadings readings = new FirstReadings();
        return new Connectors(new ModelConnector(_ -> cluster, Flaw.NONE, () -> readings));
    }

    private void write() {
        cluster.commit(false, () -> cluster.soon(12_000, this::write));
    }

    private <T> T await(CompletableFuture<T> answer) {
        sim.runUntil(answer::isDone);
        return answer.join();
    }
}
