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
        long before = time();
        sim.runFor(ofSeconds(1));
        assertThat(time()).isGreaterThan(before);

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
    void timeThatStartedOnAWildClockIsSetRightOnceNoViewReadsIt() {
        throwTimeADayAhead();
        assertThat(overdue()).isEqualTo("1");
        assertThat(waitingFor("overdue")).contains("drop every view that uses now()");

        sql.run("DROP MATERIALIZED VIEW overdue");
        sql.run(OVERDUE);
        assertThat(overdue()).isEqualTo("0");
        sim.runFor(ofSeconds(1));
        assertTimeIsRight();
    }

    @Test
    void aViewThatStopsUsingTimeAndStartsAgainDoesNotGoBack() {
        throwTimeADayAhead();
        long before = time();

        sql.run("CREATE OR REPLACE MATERIALIZED VIEW overdue AS SELECT count(*) FROM a.loads");
        sim.runFor(ofSeconds(35));
        sql.run(OVERDUE.replace("CREATE", "CREATE OR REPLACE"));

        assertThat(time()).isGreaterThan(before);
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

    private String overdue() {
        return sql.run("SELECT * FROM overdue");
    }

    private long time() {
        return Frontier.parse(sql.run("SELECT * FROM overdue; SHOW freshet.frontier"))
                .position(Frontier.TIME);
    }

    private @Nullable String waitingFor(String view) {
        return scenario.clients()
                .controller()
                .waitingFor(sql.catalog().view(view).orElseThrow().id());
    }
}
