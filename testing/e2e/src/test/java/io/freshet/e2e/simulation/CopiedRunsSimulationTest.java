package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A run that joins a group starts from a copy of another's state. The other simulations make such copies under random faults. */
class CopiedRunsSimulationTest {
    enum Harm {
        KILLED,
        PAUSED,
        DAMAGED
    }

    @Test
    void copiesOfCopiesTakeOverWithoutReadingASnapshot() {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 6), seed -> {
            Scenario scenario = settled(seed, "5min");
            for (SimNode worker : workers(scenario.sim)) {
                worker.kill();
                scenario.sim.runFor(Duration.ofMillis(500));
                worker.restart();
                scenario.sim.runFor(Duration.ofSeconds(2));
                scenario.sim.runUntil(scenario::isSettled);
            }
            scenario.sim.runFor(Duration.ofSeconds(2));

            assertThat(scenario.load()).isNotEmpty().allMatch(run -> !wasFilled(run));
            scenario.check();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aCopyThatFailsIsFilled(Harm harm) {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 6), seed -> {
            Scenario scenario = settled(seed, "5min");
            Simulation sim = scenario.sim;
            RunLoad holder =
                    scenario.load().stream().filter(RunLoad::leased).findFirst().orElseThrow();
            SimNode lender = sim.node(holder.ranges().getFirst().worker());
            List<SimNode> others = workers(sim).stream()
                    .filter(worker -> !worker.equals(lender))
                    .toList();
            others.forEach(SimNode::kill);
            others.forEach(worker -> worker.disk().wipe());
            sim.runFor(Duration.ofSeconds(1));
            List<String> before = lender.disk().list("checkpoints");
            others.forEach(SimNode::restart);
            sim.runUntil(() -> lender.disk().list("checkpoints").stream()
                    .anyMatch(name -> name.startsWith(holder.run() + "-") && !before.contains(name)));

            switch (harm) {
                case KILLED -> lender.kill();
                case PAUSED -> lender.pause();
                case DAMAGED -> damageEveryNewFile(sim, lender, new HashSet<>(before));
            }
            sim.runFor(Duration.ofSeconds(15));

            assertThat(scenario.load())
                    .as("ready runs on other workers that were filled")
                    .anyMatch(run -> run.ready()
                            && wasFilled(run)
                            && run.group() == holder.group()
                            && !run.ranges().getFirst().worker().equals(lender.name()));
            switch (harm) {
                case KILLED -> lender.restart();
                case PAUSED -> lender.resume();
                case DAMAGED -> {}
            }
            scenario.check();
        });
    }

    /** On sources that stand still each reader gets a moment at once, and a run that let those gather would never be level. */
    @Test
    void aNewRunGetsLevelBesideBusyReaders() {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 4), seed -> {
            Scenario scenario = settled(seed, seed % 2 == 0 ? "0" : "5min");
            Simulation sim = scenario.sim;
            scenario.loaded = false;
            sim.runFor(Duration.ofSeconds(1));
            for (int reader = 0; reader < 8; reader++) {
                sim.after(Duration.ofNanos(reader * 300_000L), () -> readInALoop(scenario));
            }
            SimNode worker =
                    sim.node(scenario.load().getFirst().ranges().getFirst().worker());
            worker.kill();
            sim.runUntil(() -> !scenario.isSettled());
            worker.restart();
            sim.runUntil(scenario::isSettled, Duration.ofSeconds(3));
        });
    }

    private static void readInALoop(Scenario scenario) {
        var _ = scenario.clients().controller().takeMoment().whenComplete((_, _) -> readInALoop(scenario));
    }

    private static void damageEveryNewFile(Simulation sim, SimNode node, Set<String> seen) {
        node.disk().list("checkpoints").stream()
                .filter(name -> name.endsWith("pages") && seen.add(name))
                .forEach(name -> node.disk().flipBit("checkpoints/" + name));
        sim.after(Duration.ofMillis(1), () -> damageEveryNewFile(sim, node, seen));
    }

    private static Scenario settled(long seed, String checkpointInterval) {
        Scenario scenario = new Scenario(
                seed,
                1,
                config -> config.withSetting("placement.min_ranges", 1)
                        .withSetting("worker.checkpoint_seconds", checkpointInterval)
                        .withSetting("placement.patience_ms", "1h"));
        scenario.changesViews = false;
        scenario.sim.runFor(Duration.ofSeconds(3));
        scenario.sim.runUntil(scenario::isSettled);
        return scenario;
    }

    private static List<SimNode> workers(Simulation sim) {
        return sim.config().names(Role.WORKER).stream().map(sim::node).toList();
    }

    private static boolean wasFilled(RunLoad run) {
        return run.ranges().stream().anyMatch(range -> range.load().filledRows() > 0);
    }
}
