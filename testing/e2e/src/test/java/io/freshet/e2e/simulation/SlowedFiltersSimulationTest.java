package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.mirror.follow.Owners;
import io.freshet.sim.Simulation;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What SQL clients see when filters that no index serves overspend, at an owner or through one. */
class SlowedFiltersSimulationTest {
    private static final String SLOWED = "no index serves its filter";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheirOwnSubscribersAreSlowedAndTold(boolean isSpreadOut) {
        Scenario scenario = new Scenario(1, 1, isSpreadOut ? Scenario::spreadOut : UnaryOperator.identity());
        Simulation sim = scenario.sim;
        scenario.loaded = false;
        SqlGateways gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.cars (id int PRIMARY KEY, x int)");
        gateways.run("INSERT INTO a.cars SELECT i, 0 FROM generate_series(1, 1000) i");
        gateways.run("CREATE MATERIALIZED VIEW cars AS SELECT * FROM a.cars");
        Owners owners = new Owners(sim.config());
        ViewRef cars = ViewRef.of(gateways.catalog().view("cars").orElseThrow());
        String gateway = owners.of(cars).gateways().getLast();
        SqlClient crowd = SqlClient.patient(sim, gateways, gateway);
        for (int id = 10; id < 510; id++) {
            assertThat(crowd.run("DECLARE c%1$d CURSOR FOR SUBSCRIBE cars WHERE id + 0 = %1$d".formatted(id))
                            .succeeded())
                    .isTrue();
        }
        List<SqlClient> clients = new ArrayList<>();
        List<String> seen = new ArrayList<>();
        for (String subscription : List.of(
                "cars WHERE id BETWEEN 1 AND 1",
                "cars WHERE id + 0 = 2",
                "(SELECT * FROM cars WHERE id + 0 = 3 LIMIT 1)")) {
            SqlClient client = SqlClient.patient(sim, gateways, gateway);
            assertThat(client.run("DECLARE c CURSOR FOR SUBSCRIBE " + subscription)
                            .succeeded())
                    .isTrue();
            clients.add(client);
            seen.add("");
            follow(client, seen, clients.size() - 1);
        }

        for (int step = 0; step < 40; step++) {
            gateways.run("UPDATE a.cars SET x = x + 1");
            sim.runFor(Duration.ofMillis(80));
        }
        sim.runUntil(() -> seen.stream().allMatch("40"::equals), Duration.ofSeconds(2));

        assertThat(clients.get(0).notices).isEmpty();
        assertThat(clients.get(1).notices).hasSizeGreaterThan(1).allMatch(notice -> notice.contains(SLOWED));
        assertThat(clients.get(2).notices).hasSizeGreaterThan(1).allMatch(notice -> notice.contains(SLOWED));
    }

    /** Keeps the last {@code x} that it has been sent. */
    private static void follow(SqlClient client, List<String> seen, int place) {
        client.query("FETCH 100 FROM c", answer -> {
            assertThat(answer.succeeded()).as(answer.message()).isTrue();
            client.rows.stream()
                    .filter(line -> line.get(1).equals("1"))
                    .forEach(line -> seen.set(place, line.getLast()));
            follow(client, seen, place);
        });
    }
}
