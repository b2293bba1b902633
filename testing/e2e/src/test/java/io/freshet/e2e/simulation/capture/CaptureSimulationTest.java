package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.cli.status.Readiness;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two model clusters crash, lag and fail over, and all nodes suffer every fault. Each logged
 * moment must be real, and the replicas must give the model's rows at it. {@code -Dcapture.seeds=N} runs more seeds.
 */
class CaptureSimulationTest {

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("capture.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMomentIsRealAndItsRowsAreRight(long seed) {
        new CaptureScenario(seed, Flaw.NONE).playMoments(true);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsWhenBothStandbysLagAndArePromoted(long seed) {
        CaptureScenario.onTwoStandbys(seed).playMoments(true);
    }

    @ParameterizedTest
    @EnumSource(names = {"SAMPLES_ONCE", "TRUSTS_THE_FLUSH", "IGNORES_CRASHES", "IGNORES_PROMOTIONS"})
    void breakingAnyOneRuleGivesAMomentThatWasNotReal(Flaw flaw) {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, 40)
                        .forEach(seed -> new CaptureScenario(seed, flaw).playMoments(false)))
                .hasStackTraceContaining(CaptureScenario.UNREAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void nodesThatStartOnFullDisksStayUpAndGoOnWhenThereIsRoom(int withRoom) {
        CaptureScenario run = new CaptureScenario(1, Flaw.NONE);
        run.playMoments(false);
        List<SimNode> nodes =
                run.sim.config().names(Role.CAPTURE).stream().map(run.sim::node).toList();
        for (SimNode node : nodes) {
            node.kill();
            // One that has room opens its sources, and then has no quorum.
            node.disk().setCapacity(node.disk().usedBytes() + (nodes.indexOf(node) < withRoom ? 10 << 20 : 2000));
            node.restart();
        }
        run.sim.runFor(Duration.ofSeconds(5));
        assertThat(nodes.subList(withRoom, nodes.size()))
                .allSatisfy(node ->
                        assertThat(node.instance(Node.class).status().detail()).contains("disk is nearly full"));
        Map<String, NodeStatus> statuses = run.sim.config().names(Role.CAPTURE).stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> run.sim.node(name).instance(Node.class).status()));
        assertThat(statuses.values()).noneMatch(NodeStatus::ready);
        assertThat(run.sim.config().nodes())
                .filteredOn(node -> node.role() == Role.CAPTURE)
                .hasSameSizeAs(nodes)
                .allMatch(node -> Readiness.isExcused(node, statuses), "excused by `up`");
        for (SimNode node : nodes) {
            assertThat(node.isRunning()).isTrue();
            node.disk().setCapacity(Long.MAX_VALUE);
        }
        run.awaitCopies();
        run.sim.runUntil(() -> nodes.stream()
                .allMatch(node -> node.instance(Node.class).status().ready()));
    }

    @Test
    void aSourceThatIsHeldStartsOnlyOnceItIsAltered() {
        CaptureScenario run = new CaptureScenario(1, Flaw.NONE, SourceDef::paused);
        run.sim.runFor(Duration.ofSeconds(10));
        assertThat(run.sim.config().names(Role.CAPTURE))
                .allSatisfy(node -> assertThat(
                                run.sim.node(node).instance(Node.class).status().detail())
                        .isEmpty());

        run.await(run.controller.changeCatalog(run.clusters.values().stream()
                .<CatalogChange>map(cluster -> new CatalogChange.AlterSource(cluster.source))
                .toList()));
        run.playMoments(false);
    }
}
