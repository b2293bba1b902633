package io.freshet.e2e.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view that is stopped at a limit, through restarts of all its shard's voters. */
class StoppedViewSimulationTest {
    private static final String COUNT = "SELECT count(*) FROM crossed";

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways sql = new SqlGateways(scenario);
    private final List<SimNode> stores = nodes(Role.STORE);

    @BeforeEach
    void stopAView() {
        scenario.loaded = false;
        sql.run("CREATE TABLE a.ids (id int PRIMARY KEY)");
        sql.run("INSERT INTO a.ids VALUES (1)");
        sql.run("CREATE MATERIALIZED VIEW crossed AS SELECT 1 AS one"
                + " FROM a.ids t1, a.ids t2, a.ids t3, a.ids t4, a.ids t5, a.ids t6");
        assertThat(sql.run(COUNT)).isEqualTo("1");
        sql.run("INSERT INTO a.ids SELECT generate_series(2, 1500)");
        sim.runFor(ofSeconds(10));
        assertThat(sql.run(COUNT)).isEqualTo("1");
    }

    @Test
    void itIsReadAtItsLastFrontierAndGoesOnOnceItCan() {
        sim.config().nodes().forEach(node -> sim.node(node.name()).restart());
        assertThat(sql.run(COUNT)).isEqualTo("1");

        sql.run("DELETE FROM a.ids WHERE id > 2");
        sim.runFor(ofSeconds(35));
        assertThat(sql.run(COUNT)).isEqualTo("64");
    }

    @Test
    void itGoesOnThoughNoOtherViewWritesToItsShard() {
        sql.catalog().views().stream()
                .filter(view -> !view.name().equals("crossed"))
                .forEach(view -> sql.run("DROP MATERIALIZED VIEW IF EXISTS " + view.name() + " CASCADE"));
        sql.run("DELETE FROM a.ids WHERE id > 2");
        sim.runFor(ofSeconds(70));
        assertThat(sql.run(COUNT)).isEqualTo("64");
    }

    @Test
    void itDoesNotGoOnUnknownToTheControllerAndThenBack() {
        List<SimDisk.Copy> stopped =
                stores.stream().map(store -> store.disk().copy()).toList();
        sim.network().cut((from, to) -> from.startsWith("store") && to.startsWith("controller"));
        sql.run("DELETE FROM a.ids WHERE id > 2");
        sim.runFor(ofSeconds(35));
        String shown = sql.run(COUNT);

        nodes(Role.WORKER).forEach(SimNode::pause);
        stores.forEach(SimNode::kill);
        IntStream.range(0, stores.size()).forEach(i -> stores.get(i).disk().restore(stopped.get(i)));
        nodes(Role.CONTROLLER).forEach(SimNode::restart);
        sim.network().heal();
        stores.forEach(SimNode::restart);
        nodes(Role.GATEWAY).forEach(SimNode::restart);

        assertThat(sql.run(COUNT)).isEqualTo(shown);
    }

    @Test
    void oneThatStopsOnlyAfterTheRestartFailsItsReadsUntilItCanGoOn() {
        sql.run("CREATE MATERIALIZED VIEW dependent AS SELECT count(*) FROM crossed");
        sql.run("DELETE FROM a.ids WHERE id > 2");
        sim.runFor(ofSeconds(35));
        assertThat(sql.run(COUNT)).isEqualTo("64");
        nodes(Role.WORKER).forEach(SimNode::kill);
        sql.run("INSERT INTO a.ids SELECT generate_series(3, 1500)");
        sim.runFor(ofSeconds(1));
        stores.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));
        assertThat(ask("SET statement_timeout = '3s'; " + COUNT).state())
                .as("it is only behind so far")
                .isEqualTo("57014");

        nodes(Role.WORKER).forEach(SimNode::restart);
        for (String read : List.of(
                COUNT,
                "SELECT * FROM dependent",
                "SELECT * FROM crossed, dependent",
                "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE crossed; FETCH 1 FROM c")) {
            SqlClient.Answer answer = ask(read);
            assertThat(answer.state()).as(read).isEqualTo("54000");
            assertThat(answer.message()).contains("is stopped", "a change to the view or its data, because");
        }

        sql.run("DELETE FROM a.ids WHERE id > 3");
        sim.runFor(ofSeconds(35));
        assertThat(sql.run(COUNT)).isEqualTo("729");
    }

    @Test
    void aReadThatWaitsForALaterFrontierOfOneThatIsShownGoesOnWaiting() {
        assertThat(ask("SET statement_timeout = '3s'; SET freshet.min_frontier = 'a:1000'; " + COUNT)
                        .state())
                .isEqualTo("57014");
        assertThat(ask("SET freshet.min_frontier = 'a:1,b:1000'; " + COUNT).value())
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {COUNT, "SELECT count(*) FROM crossed, a.ids"})
    void minFrontierWaitsThroughTriesThatFail(String read) {
        String commit = sql.run("BEGIN; INSERT INTO a.ids VALUES (0); COMMIT; SHOW freshet.last_commit");
        assertThat(askAndWait("SET statement_timeout = '50s'; SET freshet.min_frontier = '" + commit + "'; " + read)
                        .state())
                .isEqualTo("57014");
    }

    @Test
    void aReadAtAMomentWaitsForOneThatWillGoOn() {
        sql.run("DELETE FROM a.ids WHERE id > 2");
        assertThat(askAndWait("SELECT count(*) FROM crossed, a.ids").value()).isEqualTo("128");
    }

    @Test
    void aReadAtAMomentFailsOnceAnotherTryHasStopped() {
        assertThat(askAndWait("BEGIN READ ONLY; " + COUNT).state()).isEqualTo("54000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itTakesItsRowsAlongWhenItMoves(boolean shardsRestart) {
        if (shardsRestart) {
            stores.forEach(SimNode::restart);
            assertThat(sql.run(COUNT)).isEqualTo("1");
        }
        Operator operator = new Operator(scenario);
        operator.join(Role.STORE);
        operator.change(
                Membership.Change.draining(stores.stream().map(SimNode::name).toList()));
        sim.runUntil(operator::isDone, ofSeconds(60));
        if (shardsRestart) {
            sim.runFor(ofSeconds(2));
            nodes(Role.STORE).forEach(SimNode::restart);
        }
        sim.runFor(ofSeconds(3));
        nodes(Role.GATEWAY).forEach(SimNode::restart);
        assertThat(sql.run(COUNT)).isEqualTo("1");

        sql.run("DELETE FROM a.ids WHERE id > 2");
        sim.runFor(ofSeconds(125));
        assertThat(sql.run(COUNT)).isEqualTo("64");
    }

    private SqlClient.Answer ask(String query) {
        return client().run(query);
    }

    /** Waits for longer than the view rests between two tries. */
    private SqlClient.Answer askAndWait(String query) {
        return client().waiting(ofSeconds(55)).run(query);
    }

    private SqlClient client() {
        return SqlClient.patient(sim, sql, sim.config().names(Role.GATEWAY).getFirst());
    }

    private List<SimNode> nodes(Role role) {
        return sim.config().names(role).stream().map(sim::node).toList();
    }
}
