package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that never hangs up stands for a proxy that keeps the connection of one that has gone, and has written elsewhere. */
class MuteProxySimulationTest {
    private static final String OLD = "UPDATE a.kept SET v = 'old'";

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient one = SqlClient.patient(sim, gateways, "gateway-1");
    private final SqlClient proxy = SqlClient.patient(sim, gateways, "gateway-2");
    private final List<SqlClient.Answer> answers = new ArrayList<>();

    MuteProxySimulationTest() {
        scenario.loaded = false;
        succeed(one, "CREATE TABLE a.kept (id int PRIMARY KEY, v text); INSERT INTO a.kept VALUES (1, 'first')");
        succeed(proxy, "SELECT 1");
        sim.runFor(ofSeconds(2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | SELECT 1     | UPDATE a.kept SET v = 'old'
        true  | TABLE a.kept | UPDATE a.kept SET v = 'old'
        false | SELECT 1     | UPDATE a.kept SET v = 'old'
        false | TABLE a.kept | BEGIN; UPDATE a.kept SET v = 'old' RETURNING id; COMMIT
        """)
    void aWriteThatAFaultHeldUpDoesNotOverwriteALaterOne(boolean pauses, String before, String write) {
        succeed(proxy, before);
        holdUp(pauses, write);
        succeed(one, "UPDATE a.kept SET v = 'new'");

        assertThat(release().state()).isEqualTo("57P03");
        assertThat(succeed(one, "SELECT v FROM a.kept")).isEqualTo("new");
        succeed(proxy, OLD);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void norDoesDdl(boolean pauses) {
        holdUp(pauses, "COMMENT ON TABLE a.kept IS 'old'");
        succeed(one, "COMMENT ON TABLE a.kept IS 'new'");

        assertThat(release().state()).isEqualTo("57P03");
        assertThat(succeed(one, "SELECT obj_description('a.kept'::regclass)")).isEqualTo("new");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void oneThatNothingHasOvertakenGoesAhead(boolean pauses) {
        holdUp(pauses, OLD);

        assertThat(release().state()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a-1", "a-2", "a-3"})
    void norDoesAWriteWhoseSourceHasLostAVoterSince(String voter) {
        succeed(proxy, OLD);
        holdUp(false, OLD);
        succeed(one, "UPDATE a.kept SET v = 'new'");
        sim.node(voter).kill();

        assertThat(release().state()).isEqualTo("57P03");
        assertThat(succeed(one, "SELECT v FROM a.kept")).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void norDoesOneWhoseSourceHasRestartedSince(int jumpSeconds) {
        succeed(proxy, OLD);
        holdUp(true, OLD);
        succeed(one, "UPDATE a.kept SET v = 'new'");
        sim.config().sourceVoters("a").forEach(voter -> sim.node(voter).jumpClock(ofSeconds(jumpSeconds)));
        sim.config().sourceVoters("a").forEach(voter -> sim.node(voter).restart());

        assertThat(release().state()).isEqualTo("57P03");
        assertThat(succeed(one, "SELECT v FROM a.kept")).isEqualTo("new");
    }

    @Test
    void norDoesOneLandAfterAWriteWhoseQueryFoundNothing() {
        succeed(proxy, OLD);
        holdUp(true, "INSERT INTO a.kept VALUES (2, 'late')");
        succeed(one, "DELETE FROM a.kept WHERE id IN (SELECT id FROM a.kept WHERE v = 'late')");

        assertThat(release().state()).isEqualTo("57P03");
    }

    @Test
    void norDoesOneWhoseSuccessorWasHeldUpToo() {
        succeed(proxy, OLD);
        sim.node("gateway-1").pause();
        holdUp(true, OLD);
        sim.after(ofMillis(500), sim.node("gateway-1")::resume);
        succeed(one, "UPDATE a.kept SET v = 'new'");

        assertThat(release().state()).isEqualTo("57P03");
        assertThat(succeed(one, "SELECT v FROM a.kept")).isEqualTo("new");
    }

    @ParameterizedTest
    @CsvSource({"a-1, a-2, a-3", "a-2, a-3, a-1", "a-3, a-1, a-2"})
    void norDoesOneWhoseNewLeaderWasPausedToo(String paused, String killed, String behind) {
        succeed(proxy, OLD);
        sim.node(paused).pause();
        holdUp(true, OLD);
        succeed(one, "UPDATE a.kept SET v = 'newer'");
        sim.node(behind).pause();
        sim.node(paused).resume();
        succeed(one, "UPDATE a.kept SET v = 'new'");
        sim.node(killed).kill();
        sim.node(behind).restart();

        assertThat(release().state()).isEqualTo("57P03");
    }

    @Test
    void writesOutlastAnOutageOfTheirSource() {
        List<String> voters = List.of("a-1", "a-2", "a-3");
        succeed(proxy, OLD);
        voters.forEach(voter -> sim.node(voter).kill());
        sim.runFor(ofSeconds(1));
        List.of(one, proxy).forEach(client -> client.query(OLD, answers::add));
        sim.runFor(ofSeconds(4));
        voters.forEach(voter -> sim.node(voter).restart());
        sim.runUntil(() -> answers.size() == 2);

        assertThat(answers).extracting(SqlClient.Answer::state).containsOnlyNulls();
    }

    @Test
    void writesThatWaitedOutAnOutageDoNotLandInTheWrongOrder() {
        List<String> voters = List.of("a-1", "a-2", "a-3");
        succeed(proxy, OLD);
        voters.forEach(voter -> sim.node(voter).kill());
        sim.runFor(ofSeconds(1));
        proxy.query(OLD, answers::add);
        sim.runFor(ofSeconds(3));
        sim.node("gateway-2").pause();
        voters.forEach(voter -> sim.node(voter).restart());
        List<SqlClient.Answer> later = new ArrayList<>();
        one.query("UPDATE a.kept SET v = 'new'", later::add);
        assertThat(scenario.acceptLoss("a").wasAny()).isFalse();
        sim.runUntil(() -> !later.isEmpty());
        assertThat(later.getFirst().state()).isNull();

        assertThat(release().state()).isEqualTo("57P03");
        assertThat(succeed(one, "SELECT v FROM a.kept")).isEqualTo("new");
    }

    @Test
    void writesOutlastAStallOfTheWholeMachine() {
        List<String> nodes = List.of("a-1", "a-2", "a-3", "gateway-1", "gateway-2");
        succeed(proxy, OLD);
        succeed(one, OLD);
        nodes.forEach(node -> sim.node(node).pause());
        List.of(one, proxy).forEach(client -> client.query(OLD, answers::add));
        sim.runFor(ofSeconds(3));
        for (String node : nodes) {
            sim.node(node).resume();
            sim.runFor(ofMillis(node.equals("gateway-1") ? 300 : 1));
        }
        sim.runUntil(() -> answers.size() == 2);

        assertThat(answers).extracting(SqlClient.Answer::state).containsOnlyNulls();
    }

    @Test
    void aLongTransactionOutlastsAShortPause() {
        succeed(proxy, OLD);
        proxy.query("SELECT pg_sleep(12); " + OLD, answers::add);
        sim.runFor(ofSeconds(1));
        sim.node("gateway-2").pause();
        sim.runFor(ofSeconds(3));
        succeed(one, "UPDATE a.kept SET v = 'new'");

        assertThat(release().state()).isNull();
    }

    @Test
    void aClientThatHasSentMoreSinceThePauseIsNotTakenForGone() {
        succeed(proxy, OLD);
        proxy.pipe("SELECT pg_sleep(6)", OLD);
        sim.runFor(ofSeconds(1));
        sim.node("gateway-2").pause();
        sim.runFor(ofSeconds(3));
        succeed(one, "UPDATE a.kept SET v = 'new'");
        sim.node("gateway-2").resume();
        sim.runFor(ofSeconds(1));
        proxy.sync(answers::add);

        assertThat(release().state()).isNull();
    }

    private void holdUp(boolean pauses, String sql) {
        if (pauses) {
            sim.node("gateway-2").pause();
        } else {
            sim.network().isolate("gateway-2");
        }
        sim.runFor(ofSeconds(1));
        proxy.query(sql, answers::add);
        sim.runFor(ofSeconds(3));
    }

    private SqlClient.Answer release() {
        sim.node("gateway-2").resume();
        sim.network().heal();
        sim.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
