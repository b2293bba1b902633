package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.controller.client.ControllerClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Replaces a view and alters its table, over and over, under faults. {@code -Dlive.first=N -Dlive.seeds=M} runs other seeds. */
class LiveChangesSimulationTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static LongStream seeds() {
        long first = Long.getLong("live.first", 1);
        return LongStream.range(
                first,
                first + Long.getLong("live.seeds", 4L * Runtime.getRuntime().availableProcessors()));
    }

    @Test
    void everyClientSeesOneSwitchAndNoWrongRow() {
        ClusterSimulationTest.runAll(seeds(), seed -> run(new Scenario(seed)));
    }

    @Test
    void alsoWhereGatewaysForwardAndGroupsKeepToSomeShards() {
        ClusterSimulationTest.runAll(
                seeds().filter(seed -> seed % 11 == 1), seed -> run(new Scenario(seed, 1, Scenario::spreadOut)));
    }

    /** Under this limit any row that a join gives after its fill is an explosion. */
    @Test
    void viewsThatAreEvictedInTheMiddleOfAStepStayRightAndSoDoTheirNeighbours() {
        Set<Long> sawEviction = ConcurrentHashMap.newKeySet();
        // This seed once stopped the controller.
        ClusterSimulationTest.runAll(LongStream.concat(LongStream.of(1102), seeds()), seed -> {
            Scenario scenario = new Scenario(seed, 1, config -> config.withSetting("worker.join_rows", -1_000_000));
            scenario.addClients(gateway -> gateway.env.every(Duration.ofMillis(50), () -> {
                if (scenario.subscribers.stream()
                        .map(subscriber -> gateway.controller().waitingFor(subscriber.view.id()))
                        .anyMatch(reason -> reason != null && reason.contains("worker.join_rows"))) {
                    sawEviction.add(seed);
                }
            }));
            scenario.strike(Duration.ofSeconds(6));
            scenario.check();

            scenario.await(scenario.clients().controller().load());
            assertThat(scenario.subscribers.stream()
                            .filter(subscriber -> subscriber.view.sources().size() > 1)
                            .map(subscriber -> scenario.clients().controller().lastLoad(subscriber.view.id()))
                            .map(load -> load.run().group()))
                    .hasSize(2)
                    .doesNotHaveDuplicates();
        });
        assertThat(sawEviction).hasSizeGreaterThan((int) seeds().count() / 2);
    }

    private static void run(Scenario scenario) {
        Generations generations = createViews(scenario);
        List<ChangingClients.Copy> copies =
                Generations.NAMES.stream().map(ChangingClients.Copy::new).toList();

        scenario.addClients(gateway -> new ChangingClients(gateway, scenario, generations, copies));

        scenario.strike(Duration.ofSeconds(8));

        int before = generations.generationsShown();
        scenario.sim.runUntil(() -> generations.generationsShown() > before + 1 && generations.handovers > 0, PATIENCE);
        scenario.check();
        scenario.sim.runUntil(
                () -> scenario.clients()
                        .controller()
                        .catalog()
                        .replacements()
                        .drafts()
                        .isEmpty(),
                PATIENCE);
        generations.checkThatEachSwitchWasAtOneMoment();
    }

    private static Generations createViews(Scenario scenario) {
        Generations generations = new Generations(scenario);
        ControllerClient controller = scenario.clients().controller();
        Catalog catalog = scenario.await(controller.changeCatalog(generations.next(controller.catalog())));
        scenario.await(controller.changeCatalog(
                generations.bind(catalog, "CREATE MATERIALIZED VIEW dependent AS SELECT * FROM changing")));
        return generations;
    }
}
