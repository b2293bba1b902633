package io.freshet.e2e.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time of views, when clocks leap. Each node has a machine of its own. */
class ClockSimulationTest {
    private static final String OVERDUE =
            "CREATE MATERIALIZED VIEW overdue AS SELECT count(*) FROM a.loads WHERE due < now()";
    private static final String SUBSCRIBE = "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE overdue; FETCH 1 FROM c";

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways sql = new SqlGateways(scenario);
    private final List<SimNode> voters =
            sim.config().names(Role.CONTROLLER).stream().map(sim::node).toList();
    private final List<SimNode> everyNode =
            sim.config().nodes().stream().map(node -> sim.node(node.name())).toList();

    @BeforeEach
    void define() {
        scenario.loaded = false;
        sql.run("CREATE TABLE a.loads (due timestamptz PRIMARY KEY)");
        sql.run("INSERT INTO a.loads VALUES (now() + interval '30 minutes')");
        sql.run("CREATE MATERIALIZED VIEW loads AS SELECT count(*) FROM a.loads");
        sql.run(OVERDUE);
        assertThat(overdue()).isEqualTo("0");
    }

    @Test
    void aBriefLeapLeavesTimeAlone() {
        leap(everyNode, ofDays(1), ofSeconds(3));
        leap(everyNode, ofDays(-1), ofSeconds(3));

        assertThat(overdue()).isEqualTo("0");
        assertThat(waitingFor("overdue")).isNull();
    }

    @Test
    void aBigLeapIsDoubtedForLonger() {
        leap(everyNode, ofDays(1), ofSeconds(40));
        assertThat(overdue()).isEqualTo("0");
        assertThat(waitingFor("overdue")).contains("leapt forward");
        assertThat(waitingFor("loads")).isNull();

        leap(everyNode, ofDays(-1), ofSeconds(3));
        assertTimeIsRight();
    }

    @Test
    void timeSlowsDownUntilClocksThatWereSetBackReachIt() {
        leap(everyNode, ofSeconds(-10), ofSeconds(3));
        assertThat(waitingFor("overdue")).contains("set back");
        long before = listedTime();
        sim.runFor(ofSeconds(1));
        assertThat(listedTime()).isGreaterThan(before);

        sim.runFor(ofSeconds(10));
        assertTimeIsRight();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 3 * 3600})
    void aLeapThatStaysIsCaughtUpWith(int seconds) {
        leap(everyNode, ofSeconds(seconds), ofSeconds(40));
        assertTimeIsRight();
    }

    @Test
    void aLeapIsFollowedOnlyAsFarAsItHasLasted() {
        leap(everyNode, ofSeconds(8), ofSeconds(25));
        leap(everyNode, ofHours(1), ofSeconds(10));
        assertThat(overdue()).isEqualTo("0");

        leap(everyNode, ofHours(-1), ofSeconds(3));
        assertTimeIsRight();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void theOtherMachinesOutvoteTheVotersClocks(int hours) {
        leap(voters, ofHours(hours), ofSeconds(40));

        long time = time();
        assertThat(trueTime() - time).isBetween(0L, 500_000L);
        assertThat(waitingFor("overdue")).contains("half or more of the cluster's machines disagree");
    }

    @Test
    void timeIsRightAtOnceAfterTheMachineHasSlept() {
        everyNode.forEach(node -> node.wakeAfter(ofHours(1)));
        sim.runFor(ofSeconds(3));

        assertThat(overdue()).isEqualTo("1");
        assertTimeIsRight();
    }

    @Test
    void timeIsRightAtOnceAfterTheControllerWasDownForAnHour() {
        voters.forEach(SimNode::kill);
        everyNode.forEach(node -> node.wakeAfter(ofHours(1)));
        voters.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));

        assertThat(overdue()).isEqualTo("1");
        assertTimeIsRight();
    }

    @Test
    void timeIsRightAtOnceAfterTheControllerHadNoPowerForAnHour() {
        restartVoters(SimNode::losePower, everyNode, ofHours(1));

        assertThat(overdue()).isEqualTo("1");
        assertTimeIsRight();
    }

    @Test
    void uptimeTellsAStartOnWildClocksFromAnOutage() {
        sim.runFor(ofSeconds(2));
        restartVoters(SimNode::kill, everyNode, ofDays(1));
        assertThat(overdue()).isEqualTo("0");

        leap(everyNode, ofDays(-1), ofSeconds(3));
        assertTimeIsRight();
    }

    @Test
    void otherMachinesTellARebootOnWildClocksFromAnOutage() {
        restartVoters(SimNode::losePower, voters, ofDays(1));
        assertThat(overdue()).isEqualTo("0");

        leap(voters, ofDays(-1), ofSeconds(3));
        assertTimeIsRight();
    }

    @Test
    void viewsComeBackFromTheFutureByThemselves() {
        throwTimeADayAhead();
        long before = listedTime();
        assertReadsAreRefused();
        sim.runFor(ofSeconds(6));
        assertNowIsRight();
        assertThat(time()).isGreaterThan(before);

        for (List<SimNode> nodes : List.of(voters, everyNode)) {
            before = time();
            nodes.forEach(SimNode::restart);
            sim.runFor(ofSeconds(5));
            assertNowIsRight();
            assertThat(time()).isGreaterThan(before);
        }
    }

    @Test
    void aMinFrontierWaitsForNowThoughFrontiersAreAheadOfIt() {
        restartVoters(SimNode::losePower, everyNode, ofDays(1));
        String future = sql.run("TABLE overdue; SHOW freshet.frontier");
        leap(everyNode, ofDays(-1), ofSeconds(10));
        String ahead = sql.run("TABLE overdue; SHOW freshet.frontier");
        sql.run("INSERT INTO a.loads VALUES (now() + interval '4 seconds')");
        String read = "SET freshet.min_frontier = '%s'; TABLE overdue";
        SqlClient client = SqlClient.patient(sim, sql, "gateway-1");

        // Frontiers that were shown are reflected, and are not taken for times to come.
        assertThat(client.run(read.formatted(future)).value()).isEqualTo("0");
        assertThat(client.run(read.formatted(ahead)).value()).isEqualTo("0");
        assertThat(client.run(read.formatted("time:" + (trueTime() + 5_000_000)))
                        .value())
                .isEqualTo("1");
    }

    @Test
    void aSubscriberResumesThroughTheFuture() {
        restartVoters(SimNode::losePower, everyNode, ofDays(1));
        String frontier = sql.run("SELECT * FROM overdue; SHOW freshet.frontier");
        sql.run("INSERT INTO a.loads VALUES (now() - interval '1 hour')");
        leap(everyNode, ofDays(-1), ofSeconds(9));

        SqlClient subscriber = client();
        assertThat(subscriber
                        .run("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE overdue AFTER '" + frontier + "'")
                        .state())
                .isNull();
        for (int fetch = 0; fetch < 3; fetch++) {
            assertThat(subscriber.run("FETCH 2 FROM c").state()).isNull();
        }
    }

    @Test
    void theFrontiersTimeIsNowAgainOnceTheClocksReachIt() {
        leap(everyNode, ofSeconds(-45), ofSeconds(9));
        assertNowIsRight();
        assertThat(time()).isGreaterThan(trueTime());
        sim.runFor(ofSeconds(45));
        assertNowIsRight();
        assertTimeIsRight();
    }

    @Test
    void clocksThatWereWronglySetBackAreFollowedForwardAtOnce() {
        leap(everyNode, ofDays(-1), ofSeconds(9));
        assertNowIsRight();
        leap(everyNode, ofDays(1), ofSeconds(3));
        assertThat(trueTime() - now()).isBetween(0L, 15_000_000L);
        sim.runFor(ofSeconds(35));
        assertTimeIsRight();
    }

    @Test
    void timeThatStartedOnAWildClockIsSetRightOnceNoViewReadsIt() {
        throwTimeADayAhead();
        assertReadsAreRefused();
        assertThat(waitingFor("overdue")).contains("set back");

        assertThat(client().run("DROP MATERIALIZED VIEW overdue").state()).isNull();
        assertThat(client().run(OVERDUE).state()).isNull();
        assertThat(overdue()).isEqualTo("0");
        sim.runFor(ofSeconds(1));
        assertTimeIsRight();
    }

    @Test
    void aViewThatStopsUsingTimeAndStartsAgainDoesNotGoBack() {
        throwTimeADayAhead();
        long before = listedTime();

        sql.run("CREATE OR REPLACE MATERIALIZED VIEW overdue AS SELECT count(*) FROM a.loads");
        sim.runFor(ofSeconds(35));
        sql.run(OVERDUE.replace("CREATE", "CREATE OR REPLACE"));
        assertThat(overdue()).isEqualTo("0");

        assertThat(listedTime()).isGreaterThan(before);
    }

    @Test
    void readersAreRefusedUntilTheClocksReachTheViewsTime() {
        SqlClient subscriber = client();
        assertThat(subscriber.run(SUBSCRIBE).state()).isNull();
        leap(everyNode, ofSeconds(-20), ofSeconds(3));

        assertReadsAreRefused();
        // The first gives what is left of the update from before the leap.
        assertThat(subscriber.run("FETCH 9 FROM c; FETCH 9 FROM c").state()).isEqualTo("55000");
        assertThat(client().run("SELECT * FROM loads").value()).isEqualTo("1");

        sim.runFor(ofSeconds(20));
        assertThat(client().run("SELECT * FROM overdue").value()).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRestartShowsTheFuture(boolean ofEveryNode) {
        throwTimeADayAhead();
        (ofEveryNode ? everyNode : voters).forEach(SimNode::restart);

        for (Duration end = sim.elapsed().plusSeconds(15); sim.elapsed().compareTo(end) < 0; ) {
            sim.runFor(Duration.ofMillis(40));
            assertThat(client().run("SELECT * FROM overdue").value()).isNotEqualTo("1");
        }
        assertThat(overdue()).isEqualTo("0");
    }

    @Test
    void wildClocksOfTheVotersAndGatewaysEndNoSubscription() {
        SqlClient subscriber = client();
        assertThat(subscriber.run(SUBSCRIBE).state()).isNull();
        sim.config().names(Role.GATEWAY).forEach(name -> sim.node(name).jumpClock(ofHours(-1)));
        leap(voters, ofHours(-1), ofSeconds(5));

        assertThat(subscriber.run("FETCH 2 FROM c").state()).isNull();
        assertThat(client().run("SELECT * FROM overdue").value()).isEqualTo("0");
    }

    private void assertReadsAreRefused() {
        for (String read : List.of(
                "SELECT * FROM overdue",
                "SELECT * FROM overdue, loads",
                "BEGIN READ ONLY; SELECT * FROM overdue",
                SUBSCRIBE)) {
            SqlClient.Answer answer = client().run(read);
            assertThat(answer.state()).as(read).isEqualTo("55000");
            assertThat(answer.message()).contains("the clocks have been set back");
        }
    }

    private SqlClient client() {
        return SqlClient.patient(sim, sql, sim.config().names(Role.GATEWAY).getFirst());
    }

    private void throwTimeADayAhead() {
        restartVoters(SimNode::losePower, everyNode, ofDays(1));
        leap(everyNode, ofDays(-1), ofSeconds(3));
    }

    private void restartVoters(Consumer<SimNode> stop, List<SimNode> leaping, Duration by) {
        voters.forEach(stop);
        leaping.forEach(node -> node.jumpClock(by));
        voters.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));
    }

    private void leap(List<SimNode> nodes, Duration by, Duration thenRunFor) {
        nodes.forEach(node -> node.jumpClock(by));
        sim.runFor(thenRunFor);
    }

    private long trueTime() {
        return scenario.envOf("worker-1").wallMicros();
    }

    private void assertTimeIsRight() {
        long time = time();
        assertThat(trueTime() - time).isBetween(0L, 500_000L);
        assertThat(waitingFor("overdue")).isNull();
    }

    private void assertNowIsRight() {
        assertThat(overdue()).isEqualTo("0");
        long now = now();
        assertThat(trueTime() - now).isBetween(0L, 500_000L);
        assertThat(waitingFor("overdue")).isNull();
    }

    /** It is made only when needed, since time may start again only while no view reads it. */
    private long now() {
        sql.run(
                "CREATE MATERIALIZED VIEW IF NOT EXISTS clock AS SELECT (extract(epoch FROM now()) * 1e6)::bigint AS micros");
        return Long.parseLong(sql.run("TABLE clock"));
    }

    private String overdue() {
        return sql.run("SELECT * FROM overdue");
    }

    private long time() {
        return Frontier.parse(sql.run("SELECT * FROM overdue; SHOW freshet.frontier"))
                .position(Frontier.TIME);
    }

    /** The same, of a view that may not be read. */
    private long listedTime() {
        return Frontier.parse(sql.run("SELECT frontier FROM freshet.views WHERE name = 'overdue'"))
                .position(Frontier.TIME);
    }

    private @Nullable String waitingFor(String view) {
        return scenario.clients()
                .controller()
                .waitingFor(sql.catalog().view(view).orElseThrow().id());
    }
}
