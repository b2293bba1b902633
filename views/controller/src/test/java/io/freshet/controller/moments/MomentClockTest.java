package io.freshet.controller.moments;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.runtime.Env;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters share one machine, and the workers have the others. */
class MomentClockTest {
    private static final Duration HOUR = ofHours(1);

    private final MomentLog log = new MomentLog();
    private Simulation sim;
    private Env rightClock;
    private List<SimNode> voters;
    private List<SimNode> workers;
    private MomentClock clock;
    private String leader = "controller-1";
    private boolean isRead;

    @Test
    void aWildClockIsNotItsOwnMajorityWhileTheOtherMachineIsAway() {
        found(2, 1);
        workers.forEach(SimNode::pause);
        leap(voters, HOUR, ofMinutes(5));

        assertThat(secondsAhead()).isZero();
        assertThat(clock.trouble()).contains("too many machines are away");
    }

    @Test
    void aMachineThatIsGoneHoldsALeapBackForAsLongAsItIsBig() {
        found(2, 1);
        workers.forEach(SimNode::kill);
        leap(voters, ofMinutes(2), ofSeconds(115));
        assertThat(secondsAhead()).isZero();

        sim.runFor(ofSeconds(10));
        assertThat(secondsAhead()).isEqualTo(120);
        assertThat(clock.trouble()).isNull();
    }

    @Test
    void aMachineThatIsDrainingHoldsNothingBack() {
        found(3, 3);
        workers.forEach(SimNode::kill);
        workers.getLast().jumpClock(HOUR);
        workers.getLast().restart();
        Membership.Change drain = Membership.Change.draining(List.of("worker-1", "worker-2"));
        sim.setConfig(sim.config().with(sim.config().membership().apply(drain)));
        voters.forEach(SimNode::restart);
        leap(voters, HOUR, ofSeconds(40));

        assertThat(secondsAhead()).isEqualTo(3600);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 1", "2, 2, 1", "30, 30, 8"})
    void aFewNodesThatAreGoneHoldNothingBack(int count, int machines, int gone) {
        found(count, machines);
        workers.stream().limit(gone).forEach(SimNode::kill);
        workers.forEach(worker -> worker.jumpClock(HOUR));
        leap(voters, HOUR, ofSeconds(40));

        assertThat(secondsAhead()).isEqualTo(3600);
    }

    @Test
    void timeThatNoViewReadsIsSetWithoutTheOtherMachineAndAgainWhenItIsBack() {
        found(2, 1);
        isRead = false;
        workers.forEach(SimNode::pause);
        leap(voters, HOUR, ofSeconds(40));
        assertThat(secondsAhead()).isEqualTo(3600);

        workers.forEach(SimNode::resume);
        sim.runFor(ofSeconds(3));
        assertThat(secondsAhead()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebootOnAWildClockWaitsForTheOtherMachine(boolean isFirstMomentAnothers) {
        found(2, 1);
        workers.forEach(SimNode::losePower);
        leader = isFirstMomentAnothers ? "nobody" : leader;
        rebootVotersAfter(HOUR);
        if (isFirstMomentAnothers) {
            leader = "controller-2";
            sim.node(leader).restart();
        }
        sim.runFor(ofMinutes(1));

        assertThat(secondsAhead()).isBetween(-15L, 0L);
        assertThat(clock.trouble()).contains("too many machines are away");
    }

    @Test
    void aTrueOutageCountsAsLagAndIsFollowedAsSoonAsTheOtherMachineIsBack() {
        found(2, 1);
        long tick = log.latestTickMicros();
        workers.forEach(SimNode::losePower);
        rebootVotersAfter(HOUR);
        assertThat(log.latestTickMicros() - tick).isGreaterThan(HOUR.toNanos() / 1000);

        workers.forEach(SimNode::restart);
        leap(workers, HOUR, ofSeconds(3));
        assertThat(secondsAhead()).isEqualTo(3600);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "1, 0, 20", "0, -1, 0", "0, -1, 20"})
    void theClusterFileSettlesATieAtTheFounding(int votersHours, int workersHours, int workersLateSeconds) {
        place(2, 1);
        voters.forEach(voter -> voter.jumpClock(ofHours(votersHours)));
        workers.forEach(worker -> worker.jumpClock(ofHours(workersHours)));
        voters.forEach(voter -> voter.start(this::startVoter));
        sim.runFor(ofSeconds(workersLateSeconds));
        workers.forEach(worker -> worker.start(MomentClockTest::startWorker));
        sim.runFor(ofSeconds(3));
        isRead = true;
        sim.runFor(ofMinutes(1));

        assertThat(secondsAhead()).isZero();
    }

    private void place(int count, int machines) {
        ClusterConfig apart = SimClusters.of(List.of(), 0, count, 0);
        List<String> names = apart.names(Role.WORKER);
        sim = new Simulation(
                1,
                apart.withNodes(apart.nodes().stream()
                        .map(node -> node.on(
                                node.role() == Role.CONTROLLER ? "voters" : "m" + names.indexOf(node.name()) % machines,
                                ""))
                        .toList()));
        rightClock = sim.tool("right");
        sim.setConfig(sim.config().withSetting("history.founded", rightClock.wallMicros() / 1_000_000));
        voters = apart.names(Role.CONTROLLER).stream().map(sim::node).toList();
        workers = names.stream().map(sim::node).toList();
    }

    private void found(int count, int machines) {
        place(count, machines);
        workers.forEach(worker -> worker.start(MomentClockTest::startWorker));
        voters.forEach(voter -> voter.start(this::startVoter));
        sim.runFor(ofSeconds(2));
        isRead = true;
    }

    private static Env startWorker(Env env) {
        WallClock.serve(env);
        return env;
    }

    /** The first voter measures an outage even if it doesn't get to log a moment. */
    private Env startVoter(Env env) {
        WallClock.serve(env);
        VoterClocks clocks = new VoterClocks(env);
        clocks.ticks().passed(log.latestTickMicros());
        if (env.self().name().equals(leader)) {
            MomentClock own = new MomentClock(clocks, () -> clocks.leadersTickMicros(log), log, () -> isRead);
            clock = own;
            env.every(ofMillis(200), () -> own.read().ifPresent(time -> append(time, own.tickMicros())));
        } else if (env.self().name().equals("controller-1")) {
            env.every(ofMillis(200), () -> clocks.measureOutage(log));
        }
        return env;
    }

    private void append(long time, long tick) {
        Frontier frontier = Frontier.of(Frontier.TIME, time);
        if (log.isSetBack(frontier, time, tick) && !isRead) {
            log.startTimeAgain(frontier, time, tick);
        } else {
            log.append(frontier, time, tick);
        }
    }

    private void rebootVotersAfter(Duration byTheirClocks) {
        voters.forEach(SimNode::losePower);
        voters.forEach(voter -> voter.jumpClock(byTheirClocks));
        voters.forEach(SimNode::restart);
        sim.runFor(ofSeconds(10));
    }

    private void leap(List<SimNode> nodes, Duration by, Duration thenRunFor) {
        nodes.forEach(node -> node.jumpClock(by));
        sim.runFor(thenRunFor);
    }

    /** Of the last moment, over a clock that never leapt. */
    private long secondsAhead() {
        return Math.round((log.timeMicros() - rightClock.wallMicros()) / 1e6);
    }
}
