package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Versions;
import io.freshet.runtime.Node;
import io.freshet.runtime.admin.Build;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nodes take themselves for two builds. {@code UpgradeTest} has two that really differ. */
class UpgradeSimulationTest {
    private static final int RAISED = Versions.OF_THIS_BUILD.newest() + 1;
    private static final Build OLD = new Build("simulated", Versions.OF_THIS_BUILD);
    private static final Build NEW = new Build("next", new Versions(RAISED - 1, RAISED));
    private static final Membership.Change RAISE = Membership.Change.raisingTo(RAISED);
    private static final Duration LIMIT = Duration.ofSeconds(90);

    @Test
    void keepsThePromisesUnderRandomFaultsWhileBuildsAreMixedAndAtTheRaise() {
        ClusterSimulationTest.runAll(MembershipSimulationTest.seeds(16), seed -> {
            Scenario scenario = new Scenario(seed);
            Simulation sim = scenario.sim;
            for (SimNode node : nodesOf(sim)) {
                node.install(sim.random().nextBoolean() ? NEW : OLD);
                node.restart();
                node.install(sim.random().nextBoolean() ? NEW : OLD);
                sim.runUntil(scenario::areVotersReady, LIMIT);
            }
            scenario.strike(Duration.ofSeconds(3));
            sim.runUntil(() -> scenario.areVotersReady() && scenario.isSettled(), LIMIT);
            nodesOf(sim).forEach(node -> change(scenario, node, NEW));

            ControllerClient operator = operator(scenario);
            sim.after(Duration.ofMillis(sim.random().nextInt(2000)), () -> raiseUntilAnswered(operator));
            scenario.strike(Duration.ofSeconds(3));

            sim.runUntil(() -> nodesOf(sim).stream().allMatch(UpgradeSimulationTest::isStamped), LIMIT);
            scenario.check();
        });
    }

    @Test
    void noRunSpansTwoBuildsAndNoViewFallsBehind() {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 4), seed -> {
            Scenario scenario = new Scenario(seed, 1);
            Simulation sim = scenario.sim;
            sim.runUntil(scenario::isSettled);
            scenario.checkFreshnessThroughout();
            for (String worker : sim.config().names(Role.WORKER)) {
                change(scenario, sim.node(worker), NEW);
                sim.runFor(Duration.ofSeconds(2));
                sim.runUntil(scenario::isSettled, LIMIT);
                assertThat(scenario.load())
                        .allSatisfy(run -> assertThat(run.ranges().stream()
                                        .map(range ->
                                                scenario.envOf(range.worker()).build())
                                        .distinct())
                                .hasSize(1));
            }
            scenario.check();
        });
    }

    @Test
    void aVoterThatGoesBackAtTheRaiseStopsWithItsFolderAsItWasAndThenCatchesUp() {
        Scenario scenario = new Scenario(1, 1);
        Simulation sim = scenario.sim;
        nodesOf(sim).forEach(node -> change(scenario, node, NEW));
        SimNode late = sim.node("a-1");
        change(scenario, late, OLD);

        scenario.await(operator(scenario).changeMembership(RAISE));

        sim.runUntil(() -> !late.isRunning(), LIMIT);
        assertThat(isStamped(late)).isFalse();
        change(scenario, late, NEW);
        assertThat(isStamped(late)).isTrue();
        late.install(OLD);
        late.restart();
        assertThat(late.isRunning())
                .as("with its first cluster file, and a stamped folder")
                .isFalse();
        change(scenario, late, NEW);
        scenario.check();
    }

    @Test
    void aControllerRefusesAVersionThatItDoesNotSpeak() {
        Scenario scenario = new Scenario(1, 1);
        CompletableFuture<?> raise = operator(scenario).changeMembership(RAISE);
        scenario.sim.runUntil(raise::isDone);
        assertThat(raise.exceptionNow()).hasMessageContaining("speaks only");
        scenario.check();
    }

    private static void change(Scenario scenario, SimNode node, Build build) {
        node.install(build);
        node.restart();
        scenario.sim.runUntil(() -> node.instance(Node.class).status().ready(), LIMIT);
    }

    private static ControllerClient operator(Scenario scenario) {
        Simulation sim = scenario.sim;
        scenario.auditWith(NEW);
        sim.node("operator").install(NEW);
        return new ControllerClient(sim.tool("operator"), _ -> {});
    }

    private static void raiseUntilAnswered(ControllerClient operator) {
        var _ = operator.changeMembership(RAISE).whenComplete((_, failure) -> {
            if (failure != null) {
                raiseUntilAnswered(operator);
            }
        });
    }

    private static boolean isStamped(SimNode node) {
        return node.disk().exists("format-" + RAISED);
    }

    private static List<SimNode> nodesOf(Simulation sim) {
        return sim.config().nodes().stream().map(node -> sim.node(node.name())).toList();
    }
}
