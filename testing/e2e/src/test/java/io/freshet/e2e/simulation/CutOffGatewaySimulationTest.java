package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers leave a gateway after 1.5 s of silence, so one that is cut off must give them that, whatever went before. */
class CutOffGatewaySimulationTest {
    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways;
    private final List<SqlClient> subscribers = new ArrayList<>();

    CutOffGatewaySimulationTest() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.item (n int PRIMARY KEY); CREATE MATERIALIZED VIEW items AS TABLE a.item");
        gateways.run("TABLE items");
        // Their lines come at different times in each second.
        while (subscribers.size() < 8) {
            subscribers.add(SqlClient.patient(sim, gateways, "gateway-2").waiting(Duration.ofMinutes(1)));
            subscribers.getLast().query("COPY (SUBSCRIBE items) TO STDOUT", _ -> {});
            sim.runFor(Duration.ofMillis(125));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "worker-", "controller-"})
    void everySubscriberGetsItsSilence(String lostBefore) {
        cutOff(lostBefore);
        cutOff("gateway-2");

        for (SqlClient subscriber : subscribers) {
            List<Duration> heard = new ArrayList<>(subscriber.heardAt);
            heard.add(sim.elapsed());
            assertThat(heard.stream().gather(Gatherers.windowSliding(2)))
                    .filteredOn(gap -> sim.elapsed().minus(gap.getLast()).toSeconds() < 5)
                    .anyMatch(gap -> gap.getLast().minus(gap.getFirst()).toMillis() > 1500);
        }
    }

    @Test
    void aCursorThatWasNotFetchingGetsItsSilenceWhenItDoes() {
        SqlClient late = SqlClient.patient(sim, gateways, "gateway-2").waiting(Duration.ofMinutes(1));
        assertThat(late.run("DECLARE c CURSOR FOR SUBSCRIBE items; FETCH 1 c").state())
                .isNull();
        cutOff("gateway-2");

        late.heardAt.clear();
        late.query("FETCH 100 c; FETCH 100 c", _ -> {});
        sim.runFor(Duration.ofSeconds(5));
        assertThat(late.heardAt.stream().gather(Gatherers.windowSliding(2)))
                .anyMatch(gap -> gap.getLast().minus(gap.getFirst()).toMillis() > 1500);
    }

    @Test
    void anOutageOfTheControllerStopsNoNotices() {
        cutOff("controller-");
        subscribers.forEach(subscriber -> subscriber.notices.clear());
        sim.runFor(Duration.ofSeconds(10));

        assertThat(subscribers).allSatisfy(each -> assertThat(each.notices).hasSizeGreaterThanOrEqualTo(9));
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker-", "controller-", "store-"})
    void onlyAGatewayThatIsCutOffSaysSoInItsNotices(String lostBefore) {
        cutOff(lostBefore);
        assertThat(subscribers)
                .allSatisfy(each -> assertThat(each.notices).isNotEmpty().noneMatch(text -> text.contains("C57P03")));
        cutOff("gateway-2");

        assertThat(subscribers)
                .allSatisfy(each -> assertThat(each.notices.getLast()).contains("C57P03"));
    }

    private void cutOff(String nodes) {
        sim.network().cut((from, to) -> from.startsWith(nodes) != to.startsWith(nodes));
        sim.runFor(Duration.ofSeconds(5));
    }
}
