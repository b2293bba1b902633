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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time of views, when all the controller's voters share a clock that leaps. */
class ClockSimulationTest {
    private static final String OVERDUE =
            "CREATE MATERIALIZED VIEW overdue AS SELECT count(*) FROM a.loads WHERE due < now()";

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways sql = new SqlGateways(scenario);
    private final List<SimNode> voters =
            sim.config().names(Role.CONTROLLER).stream().map(sim::node).toList();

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
        leap(ofDays(1), ofSeconds(3));
        leap(ofDays(-1), ofSeconds(3));

        assertThat(overdue()).isEqualTo("0");
        assertThat(waitingFor("overdue")).isNull();
    }

    @Test
    void aLongLeapTakesTimeNoFurtherAheadThanItLasts() {
        leap(ofDays(1), ofSeconds(40));
        assertThat(overdue()).isEqualTo("0");
        assertThat(waitingFor("overdue")).contains("leapt forward");
        assertThat(waitingFor("loads")).isNull();

        leap(ofDays(-1), ofSeconds(3));
        assertThat(waitingFor("overdue")).contains("set back");
        long before = time();
        sim.runFor(ofSeconds(1));
        assertThat(time()).isGreaterThan(before);

        sim.runFor(ofSeconds(10));
        assertTimeIsRight();
    }

    @Test
    void aLeapThatStaysIsCaughtUpWith() {
        leap(ofSeconds(8), ofSeconds(40));
        assertTimeIsRight();
    }

    @Test
    void timeIsRightAtOnceAfterTheMachineHasSlept() {
        voters.forEach(voter -> voter.wakeAfter(ofHours(1)));
        sim.runFor(ofSeconds(3));

        assertThat(overdue()).isEqualTo("1");
        assertTimeIsRight();
    }

    @Test
    void timeIsRightAtOnceAfterTheControllerWasDownForAnHour() {
        startLater(ofHours(1));

        assertThat(overdue()).isEqualTo("1");
    }

    @Test
    void timeThatStartedOnAWildClockIsSetRightOnceNoViewReadsIt() {
        startLater(ofDays(1));
        leap(ofDays(-1), ofSeconds(3));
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
        startLater(ofDays(1));
        leap(ofDays(-1), ofSeconds(3));
        long before = time();

        sql.run("CREATE OR REPLACE MATERIALIZED VIEW overdue AS SELECT count(*) FROM a.loads");
        sim.runFor(ofSeconds(35));
        sql.run(OVERDUE.replace("CREATE", "CREATE OR REPLACE"));

        assertThat(time()).isGreaterThan(before);
    }

    private void startLater(Duration by) {
        voters.forEach(SimNode::kill);
        voters.forEach(voter -> voter.jumpClock(by));
        voters.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));
    }

    private void leap(Duration by, Duration thenRunFor) {
        voters.forEach(voter -> voter.jumpClock(by));
        sim.runFor(thenRunFor);
    }

    private void assertTimeIsRight() {
        long time = time();
        assertThat(scenario.envOf(voters.getFirst().name()).wallMicros() - time).isBetween(0L, 500_000L);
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
