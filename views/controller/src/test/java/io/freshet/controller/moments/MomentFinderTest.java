package io.freshet.controller.moments;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MomentFinderTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final Duration RUN = Duration.ofSeconds(10);

    private final MomentLog log = new MomentLog();
    private final Map<String, FakeSource> sources = new TreeMap<>();
    private Simulation simulation;
    private MomentFinder finder;
    private Env env;

    private void start(long seed) {
        start(seed, ALL);
    }

    private void start(long seed, List<String> names) {
        simulation = new Simulation(seed, SimClusters.of(names, 1, 1, 1).withSetting("moments.interval_ms", 25));
        simulation.node("controller-2").start(VoterClocks::new);
        simulation.node("controller-3").start(VoterClocks::new);
        finder = simulation.node("controller-1").start(node -> {
            env = node;
            names.forEach(name -> sources.put(name, new FakeSource(env)));
            return new MomentFinder(
                    env,
                    new TreeMap<>(sources),
                    log,
                    new MomentClock(new VoterClocks(env), () -> env.nanoTime() / 1000, log, () -> true),
                    (frontier, time, tick) -> finder.logged(log.append(frontier, time, tick)));
        });
    }

    private boolean wasReal(Frontier frontier) {
        long from = Long.MIN_VALUE;
        long until = Long.MAX_VALUE;
        for (String name : frontier.sources()) {
            from = Math.max(from, sources.get(name).from(frontier.position(name)));
            until = Math.min(until, sources.get(name).until(frontier.position(name)));
        }
        return from <= until;
    }

    private int stepsOf(String... names) {
        Moment last = null;
        int steps = 0;
        for (Moment entry : log.after(0)) {
            if (last == null ? entry.frontier().hasAll(List.of(names)) : MomentLog.serves(entry, last)) {
                last = entry.restrict(List.of(names));
                steps++;
            }
        }
        return steps;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyMomentWasRealWhateverTheDelaysAndHolds(long seed) {
        start(seed);
        for (int phase = 0; phase < 20; phase++) {
            for (FakeSource source : sources.values()) {
                source.longestDelay =
                        Duration.ofMillis(1L << simulation.random().nextInt(7));
                source.cutOff = simulation.random().nextInt(8) == 0;
                source.honoursHolds = simulation.random().nextInt(4) != 0;
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
        assertThat(stepsOf("a", "b")).isPositive();
        assertThat(log.after(0)).allMatch(entry -> wasReal(entry.frontier().withoutTime()));
        List<Frontier> frontiers = log.after(0).stream().map(Moment::frontier).toList();
        assertThat(frontiers)
                .allMatch(one -> frontiers.stream().allMatch(other -> one.covers(other) || other.covers(one)));
    }

    @Test
    void aSlowSourceDelaysNeitherTheCommitsNorTheViewsOfTheOthers() {
        start(1);
        sources.get("c").longestDelay = Duration.ofMillis(100);
        simulation.runFor(RUN);
        assertThat(stepsOf("a", "b")).isGreaterThan(350);
        assertThat(stepsOf("a", "b", "c")).isGreaterThan(25);
        assertThat(sources.get("a").commitsHeld).isLessThan(sources.get("a").head() / 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9, 30})
    void howeverManySourcesThereAreTheSlowestHoldsUpFewCommits(int count) {
        List<String> names = IntStream.range(0, count).mapToObj(i -> "s" + i).toList();
        start(1, names);
        sources.get("s1").longestDelay = Duration.ofMillis(100);
        simulation.runFor(RUN);

        assertThat(stepsOf("s0", "s2")).isGreaterThan(350);
        assertThat(stepsOf(names.toArray(String[]::new))).isGreaterThan(25);

        assertThat(sources.get("s0").commitsHeld).isLessThan(sources.get("s0").head() / 6);
    }

    /** A turn is four journeys, so with delays of 8 ms turns are up to 320 ms apart. */
    @ParameterizedTest
    @CsvSource({"2, 90", "8, 31"})
    void holdsThatStopCommitsComeEveryTenthOfASecondWithinTheirShareOfTheTime(int delayMillis, int leastSteps) {
        List<String> names = IntStream.range(0, 16).mapToObj(i -> "s" + i).toList();
        start(1, names);
        for (FakeSource source : sources.values()) {
            source.stopsCommits = true;
            source.longestDelay = Duration.ofMillis(delayMillis);
        }
        simulation.runFor(RUN);

        assertThat(stepsOf(names.toArray(String[]::new))).isBetween(leastSteps, 100);
        assertThat(sources.values()).allMatch(source -> source.commitsHeld < source.head() / 10);
    }

    @Test
    void aSourceWaitsOnlyForThoseThatItSharesAViewWith() {
        List<String> names = IntStream.range(10, 40).mapToObj(i -> "s" + i).toList();
        start(1, names);
        Map<List<String>, Long> views = new HashMap<>();
        for (int first = 0; first < names.size(); first += 3) {
            views.put(names.subList(first, first + 3), 100L);
            views.put(List.of(names.get(first + 2)), 200L);
            views.put(List.of(names.get(first + 2), names.get((first + 3) % names.size())), 10L);
        }
        env.execute(() -> finder.serve(views));
        sources.get("s11").longestDelay = Duration.ofMillis(190);
        sources.get("s26").longestDelay = Duration.ofMillis(70);
        simulation.runFor(RUN);

        assertThat(stepsOf("s11", "s26")).isZero();
        assertThat(stepsOf("s21")).as("one moment for each tick").isBetween(350, 405);
        assertThat(views.keySet()).allMatch(set -> stepsOf(set.toArray(String[]::new)) > 10);

        Frontier before = Frontier.of("s30", sources.get("s30").head());
        Moment fresh = simulation.await(done -> env.execute(() -> finder.takeFresh(done)));
        assertThat(fresh.frontier().hasAll(List.of("s16", "s30", "s39"))).isTrue();
        assertThat(fresh.frontier().covers(before)).isTrue();
        assertThat(log.after(0)).allMatch(entry -> wasReal(entry.frontier().withoutTime()));
    }

    @Test
    void norDoesItDelayOthersThatAreNotPromptEither() {
        start(1);
        sources.get("a").longestDelay = Duration.ofMillis(15);
        sources.get("b").longestDelay = Duration.ofMillis(15);
        sources.get("c").longestDelay = Duration.ofMillis(190);
        simulation.runFor(RUN);

        assertThat(stepsOf("a", "b")).isGreaterThan(150);
        assertThat(stepsOf("a", "b", "c")).isGreaterThan(10);
    }

    @Test
    void aSilentSourceIsLeftOutUntilItIsBack() {
        start(2);
        sources.get("c").cutOff = true;
        simulation.runFor(RUN);
        assertThat(stepsOf("a", "b")).isGreaterThan(350);
        assertThat(stepsOf("c")).isZero();
        sources.get("c").cutOff = false;
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(stepsOf("a", "b", "c")).isGreaterThan(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceWithNoHoldOrWithMostCommitsIsReadWhileTheOthersAreHeld(boolean isBare) {
        start(1, List.of("a", "b", "c"));
        for (FakeSource source : sources.values()) {
            source.stopsCommits = true;
            source.transactionRate = 1000;
            source.longestDelay = Duration.ofMillis(3);
        }
        FakeSource busiest = sources.get("b");
        busiest.transactionRate = isBare ? 0 : 2001;
        busiest.stopsCommits = !isBare;
        busiest.isBare = isBare;
        busiest.canBeTheInstant = isBare;
        simulation.runFor(Duration.ofSeconds(1));
        busiest.commitsHeld = 0;
        simulation.runFor(RUN);

        assertThat(stepsOf("a", "b", "c")).isGreaterThan(60);
        assertThat(busiest.commitsHeld).isZero();
        assertThat(log.after(0)).allMatch(entry -> wasReal(entry.frontier().withoutTime()));
    }

    @Test
    void sourcesThatNeedHoldsSaySoWithinAThirdOfASecond() {
        List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h");
        start(1, names);
        finder.serve(Map.of(names, 1L));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(finder.isAnyStalled()).isFalse();

        for (FakeSource source : sources.values()) {
            source.isBare = true;
            source.longestDelay = Duration.ofMillis(3);
        }
        simulation.runFor(Duration.ofMillis(300));
        assertThat(finder.waitingFor(names)).contains("install a hold");
        assertThat(finder.isAnyStalled()).isTrue();
    }

    @Test
    void aFreshMomentHoldsEveryCommitBeforeTheRequest() {
        start(3);
        simulation.runFor(Duration.ofSeconds(1));
        Frontier before = Frontier.of("b", sources.get("b").head());
        Moment moment = simulation.await(done -> env.execute(() -> finder.takeFresh(done)));
        assertThat(moment.frontier().withoutTime().sources()).isEqualTo(ALL);
        assertThat(moment.frontier().covers(before)).isTrue();
    }

    @Test
    void frequentReadersShareTheRegularMomentsAndALoneOneDoesNotWait() {
        start(6);
        simulation.runFor(Duration.ofSeconds(1));
        int before = stepsOf("a");
        assertThat(longestWaitOfReaders(1500, Duration.ofMillis(6))).isLessThan(Duration.ofMillis(60));
        assertThat(stepsOf("a") - before).as("moments in 10 s").isLessThan(415);
        assertThat(longestWaitOfReaders(50, Duration.ofMillis(131))).isLessThan(Duration.ofMillis(12));
    }

    private Duration longestWaitOfReaders(int count, Duration gap) {
        List<Duration> waits = new ArrayList<>();
        for (int reader = 0; reader < count; reader++) {
            Frontier committed = Frontier.of("b", sources.get("b").head());
            Duration asked = simulation.elapsed();
            env.execute(() -> finder.takeForReader(moment -> {
                assertThat(moment.frontier().covers(committed)).isTrue();
                waits.add(simulation.elapsed().minus(asked));
            }));
            simulation.runFor(gap);
        }
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(waits).hasSize(count);
        return Collections.max(waits);
    }

    @Test
    void momentsThinOutAsFarAsTheStepsNeedAndThenComeBack() {
        start(5);
        assertThat(stepsInASecondAfterLoad(0)).isBetween(38, 41);
        assertThat(stepsInASecondAfterLoad(1_000_000)).isBetween(3, 6);
        assertThat(stepsInASecondAfterLoad(80_000)).isBetween(7, 11);
        assertThat(stepsInASecondAfterLoad(5_000)).isBetween(38, 41);
    }

    private int stepsInASecondAfterLoad(long stepMicros) {
        for (int report = 0; report < 200; report++) {
            finder.observeLoad(stepMicros);
            simulation.runFor(Duration.ofMillis(100));
        }
        int before = stepsOf("a");
        simulation.runFor(Duration.ofSeconds(1));
        return stepsOf("a") - before;
    }

    @Test
    void oneWildClockDoesNotMoveTime() {
        start(4);
        simulation.runFor(Duration.ofSeconds(1));
        long before = log.timeMicros();
        simulation.node("controller-1").jumpClock(Duration.ofDays(400));
        simulation.runFor(RUN);
        assertThat(Duration.ofNanos((log.timeMicros() - before) * 1000)).isBetween(Duration.ZERO, Duration.ofHours(1));
    }
}
