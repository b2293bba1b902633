package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.controller.load.RunLoad;
import io.freshet.gateway.limit.SlowedTables;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One small commit gives a view a huge delta. Its neighbour goes on, and a standby carries it. */
class NeighboursSimulationTest {
    private static final int ITEMS = 2500;
    private static final int NAME_BYTES = 2000;

    @Test
    void aStandbyPublishesTheCostlyViewUntilItHasAGroupOfItsOwn() {
        Market market = new Market(3);
        long holder = market.holderOf("totals");
        assertThat(market.holderOf("listing")).isEqualTo(holder);
        List<Long> runs = market.runs();

        market.rename();
        market.sim.runFor(ofSeconds(1));
        market.raisePrice();
        market.sim.runFor(ofMillis(300));

        assertThat(market.holderOf("totals")).isEqualTo(holder);
        assertThat(market.holderOf("listing")).isNotEqualTo(holder).isIn(runs);

        assertThat(market.shown()).isEqualTo(market.expected());

        market.sim.runUntil(market::isSettled, ofSeconds(20));
        market.sim.runFor(ofSeconds(1));
        assertThat(market.holderOf("totals")).isEqualTo(holder);
        assertThat(market.holderOf("listing")).isNotIn(runs);
        market.rename();
        market.assertBothCatchUp();
    }

    @Test
    void bothViewsShowOneRealMomentWhateverFailsMeanwhile() {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, Long.getLong("simulation.seeds", 12)), seed -> {
            Market market = new Market(seed);
            Random random = new Random(seed);
            List<String> victims = Stream.of(Role.WORKER, Role.WORKER, Role.STORE, Role.CONTROLLER)
                    .flatMap(role -> market.sim.config().names(role).stream())
                    .toList();
            for (int round = 0; round < 3; round++) {
                market.rename();
                market.sim.runFor(ofMillis(random.nextInt(1 << random.nextInt(4, 13))));
                SimNode victim = market.sim.node(victims.get(random.nextInt(victims.size())));
                if (random.nextBoolean()) {
                    victim.restart();
                } else {
                    victim.pause();
                    market.sim.after(ofMillis(random.nextInt(2000)), victim::resume);
                }
                for (int read = 0; read < 5; read++) {
                    market.raisePrice();
                    market.sim.runFor(ofMillis(random.nextInt(100)));
                    assertThat(market.shown()).isIn(market.states);
                }
                market.sim.runFor(ofSeconds(2));
            }
            market.assertBothCatchUp();
        });
    }

    @Test
    void aViewSlowsOnlyTheWritersOfTablesThatItsOwnerMayWrite() {
        Market market = new Market(3);
        market.sql.run("CREATE ROLE analyst");
        market.sql.run("GRANT SELECT ON a.items, a.sellers TO analyst");
        assertThat(market.slowedBy("listing")).containsExactlyInAnyOrder("items", "sellers");

        market.sql.run("ALTER MATERIALIZED VIEW listing OWNER TO analyst");
        assertThat(market.slowedBy("listing")).isEmpty();

        market.sql.run("GRANT UPDATE ON a.sellers TO analyst");
        assertThat(market.slowedBy("listing")).containsExactly("sellers");
    }

    @Test
    void theCostliestOperatorIsNamedToThoseWhoMaySeeThePlan() {
        Market market = new Market(3);
        market.sql.run("CREATE ROLE stranger");
        market.sql.run("GRANT SELECT ON totals TO stranger");
        String costliest = "SELECT costliest_operator FROM freshet.views WHERE name = 'totals'";
        for (int commit = 0; commit < 40; commit++) {
            market.raisePrice();
            market.sim.runFor(ofMillis(100));
        }

        for (String gateway : market.sim.config().names(Role.GATEWAY)) {
            market.scenario.await(
                    market.sql.named(gateway).cluster().controller().load());
        }

        assertThat(market.sql.run(costliest)).isNotBlank();
        assertThat(market.sql.run("SET ROLE stranger; " + costliest)).isNull();
    }

    private static final class Market {
        final Scenario scenario;
        final Simulation sim;
        final SqlGateways sql;

        /** What {@link #shown} would have given after each commit. */
        final List<String> states = new ArrayList<>();

        private char letter = 'a';
        private int raises;

        Market(long seed) {
            scenario = new Scenario(
                    seed,
                    1,
                    config -> config.withSetting("storage.memory_bytes", 1 << 30)
                            .withSetting("consensus.checkpoint_bytes", 1 << 30)
                            .withSetting("placement.min_ranges", 1 + seed % 3 / 2)
                            .withSetting("placement.patience_ms", 100_000));
            sim = scenario.sim;
            sql = new SqlGateways(scenario);
            scenario.loaded = false;
            scenario.subscribers.forEach(each -> scenario.execute("DROP MATERIALIZED VIEW " + each.view.name()));
            sql.run("CREATE TABLE a.sellers (id int PRIMARY KEY, name text)");
            sql.run("CREATE TABLE a.items (id int PRIMARY KEY, seller int, cents int)");
            sql.run("INSERT INTO a.sellers VALUES (1, repeat('a', " + NAME_BYTES + "))");
            sql.run("INSERT INTO a.items SELECT i, 1, 0 FROM generate_series(1, " + ITEMS + ") i");
            sql.run("""
                    CREATE MATERIALIZED VIEW listing AS SELECT i.id, s.name, i.cents FROM a.items i JOIN a.sellers s ON s.id = i.seller;
                    CREATE MATERIALIZED VIEW totals AS SELECT sum(cents) AS cents FROM a.items""");
            sim.runUntil(this::isSettled, ofSeconds(20));
            sim.runFor(ofSeconds(3));
            states.add(expected());
        }

        void rename() {
            sql.run("UPDATE a.sellers SET name = repeat('" + ++letter + "', " + NAME_BYTES + ")");
            states.add(expected());
        }

        void raisePrice() {
            sql.run("UPDATE a.items SET cents = 1 WHERE id = " + ++raises);
            states.add(expected());
        }

        String expected() {
            return "%d %c%c %d %d".formatted(ITEMS, letter, letter, raises, raises);
        }

        @Nullable
        String shown() {
            return sql.run("""
                    SELECT format('%s %s%s %s %s', count(*), min(left(name, 1)), max(left(name, 1)), sum(cents), (TABLE totals))
                    FROM listing""");
        }

        void assertBothCatchUp() {
            sim.runUntil(this::isSettled, ofSeconds(30));
            sim.runFor(ofSeconds(2));
            assertThat(shown()).isEqualTo(expected());
        }

        boolean isSettled() {
            return sql.catalog().views().stream()
                    .allMatch(view -> scenario.clients().controller().isSettled(view.id()));
        }

        long holderOf(String view) {
            long id = sql.catalog().view(view).orElseThrow().id();
            return Objects.requireNonNull(Objects.requireNonNull(
                            scenario.await(scenario.clients().mirror.statuses()).get(id))
                    .holder());
        }

        List<Long> runs() {
            return scenario.load().stream().map(RunLoad::run).toList();
        }

        List<String> slowedBy(String view) {
            Catalog catalog = sql.catalog();
            return SlowedTables.of(catalog.view(view).orElseThrow(), catalog).stream()
                    .map(table -> catalog.table(table).orElseThrow().name())
                    .toList();
        }
    }
}
