package io.freshet.e2e.simulation;

import static io.freshet.e2e.simulation.MembershipSimulationTest.seeds;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.moments.MomentClock;
import io.freshet.controller.moments.MomentFinder;
import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.moments.VoterClocks;
import io.freshet.core.Frontier;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.source.Operation;
import io.freshet.source.SourceProbe;
import io.freshet.source.SourceVoterNode;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The search for moments of many built-in sources that pause, judged by what their writers and primaries saw. It takes {@code -Dsimulation.seeds=M}. */
class ManySourcesSimulationTest {
    /** What logging a moment takes. */
    private static final Duration LOGGING = ofMillis(2);

    private record Saved(Duration sent, Duration acknowledged) {}

    private record Logged(Frontier frontier, Duration at) {}

    @Test
    void aCommitWaitsUnder100MillisecondsForAMomentOf64SourcesThatPause() {
        Firm firm = new Firm(1, 64);
        firm.pausePrimaries(ofMillis(30), ofMillis(500));
        firm.sim.runFor(ofSeconds(1));
        Duration from = firm.sim.elapsed();
        firm.sim.runFor(ofSeconds(Long.getLong("moments.seconds", 4)));
        Duration until = firm.sim.elapsed();
        firm.sim.runFor(ofMillis(300));

        firm.checkMoments();
        List<Duration> waits = firm.waitsForAMomentOfAll(from, until);
        System.out.printf(
                "The wait for a moment: p50 %s, p99 %s%n",
                waits.get(waits.size() / 2), waits.get(waits.size() * 99 / 100));
        assertThat(waits.get(waits.size() * 99 / 100)).isLessThan(ofMillis(100));
    }

    @Test
    void aCommitWaitsUnder250MillisecondsForAMomentOf30SourcesWhoseMessagesAreDelayed() {
        Firm firm = new Firm(1, 30);
        firm.sim.network().setDelay(ofMillis(1), ofMillis(20));
        firm.sim.runFor(ofSeconds(1));
        Duration from = firm.sim.elapsed();
        firm.sim.runFor(ofSeconds(Long.getLong("moments.seconds", 3)));
        Duration until = firm.sim.elapsed();
        firm.sim.runUntil(() -> firm.logged.getLast().at.compareTo(until.plusMillis(300)) > 0
                && firm.logged.getLast().frontier.hasAll(firm.names));

        firm.checkMoments();
        List<Duration> waits = firm.waitsForAMomentOfAll(from, until);
        System.out.printf(
                "With delays: p50 %s, p99 %s%n", waits.get(waits.size() / 2), waits.get(waits.size() * 99 / 100));
        assertThat(waits.get(waits.size() * 99 / 100)).isLessThan(ofMillis(250));
    }

    @Test
    void momentsAreRealAndOrderedUnderRandomFaults() {
        ClusterSimulationTest.runAll(seeds(12), seed -> {
            Firm firm = new Firm(seed, 8);
            Simulation sim = firm.sim;
            firm.pausePrimaries(ofMillis(1 + sim.random().nextInt(40)), ofMillis(200));
            sim.network().setDelay(Duration.ZERO, ofMillis(1L << sim.random().nextInt(3)));
            FaultInjector faults = new FaultInjector(sim, sim.config().names(Role.SOURCE), List.of("controller-1"));
            faults.start(ofMillis(200));
            sim.runFor(ofSeconds(5));
            faults.stop();
            Duration healed = sim.elapsed();
            sim.runUntil(() -> firm.logged.reversed().stream()
                    .takeWhile(entry -> entry.at.compareTo(healed) > 0)
                    .anyMatch(entry -> entry.frontier.hasAll(firm.names)));
            firm.checkMoments();
        });
    }

    /** Sources, a writer for each, and the controller's search. */
    private static final class Firm {
        final Simulation sim;
        final List<String> names;
        final List<Logged> logged = new ArrayList<>();
        private final Map<String, NavigableMap<Long, Saved>> saved = new TreeMap<>();

        /** For each source, when any primary was first found to have acknowledged each position. */
        private final Map<String, NavigableMap<Long, Duration>> heads = new TreeMap<>();

        private final MomentLog log = new MomentLog();
        private MomentFinder finder;
        private long keys;

        Firm(long seed, int sources) {
            names = IntStream.range(10, 10 + sources).mapToObj(i -> "s" + i).toList();
            sim = new Simulation(seed, SimClusters.of(names, 0, 0, 0));
            sim.setEventSpacing(Duration.ofNanos(10));
            sim.config().names(Role.SOURCE).forEach(name -> sim.node(name).start(SourceVoterNode::start));
            names.forEach(name -> heads.put(name, new TreeMap<>(Map.of(0L, Duration.ZERO))));
            sim.runTurnsThrough((loop, turn) -> {
                turn.run();
                noteHead(loop.substring(0, Math.max(0, loop.indexOf('/'))));
            });
            sim.node("controller-2").start(VoterClocks::new);
            sim.node("controller-3").start(VoterClocks::new);
            finder = sim.node("controller-1").start(this::search);
            sim.runUntil(() -> !logged.isEmpty() && logged.getLast().frontier.hasAll(names));
            Env clients = sim.tool("clients");
            for (String name : names) {
                saved.put(name, new TreeMap<>());
                TableDef table = new TableDef(1, name, "t", List.of(ColumnDef.of("id", SqlType.INT8)), List.of(0));
                Write insert = new Write.Insert(table, List.of(List.of(new Expr.Param(0, SqlType.INT8))));
                write(clients, SourceWriter.connect(clients, name), insert);
            }
        }

        private void noteHead(String node) {
            NavigableMap<Long, Duration> known = heads.get(node.substring(0, Math.max(0, node.indexOf('-'))));
            if (known != null && sim.node(node).isRunning() && !logged.isEmpty()) {
                NodeStatus status = sim.node(node).instance(Node.class).status();
                if (status.leader() && status.position() > known.lastKey()) {
                    known.put(status.position(), sim.elapsed());
                }
            }
        }

        /** At one instant, each of its positions was its primary's latest. */
        private void checkInstant(Logged entry) {
            Duration from = Duration.ZERO;
            Duration until = sim.elapsed();
            for (String source : entry.frontier.sources()) {
                long position = entry.frontier.position(source);
                Duration reached = heads.get(source).ceilingEntry(position).getValue();
                Map.Entry<Long, Duration> passed = heads.get(source).higherEntry(position);
                from = Collections.max(List.of(from, reached));
                until = passed == null ? until : Collections.min(List.of(until, passed.getValue()));
            }
            assertThat(from).as("the instant of %s", entry).isLessThanOrEqualTo(until);
        }

        private MomentFinder search(Env env) {
            Map<String, SourceProbe> probes = new TreeMap<>();
            names.forEach(name -> probes.put(name, SourceProbe.connect(env, name)));
            probes.values().forEach(probe -> probe.requireHistory(null));
            MomentClock clock = new MomentClock(new VoterClocks(env), () -> env.nanoTime() / 1000, log, () -> true);
            return new MomentFinder(
                    env,
                    probes,
                    log,
                    clock,
                    (frontier, time, tick) -> env.schedule(LOGGING, () -> {
                        logged.add(new Logged(frontier.withoutTime(), sim.elapsed()));
                        finder.logged(log.append(frontier, time, tick));
                    }));
        }

        private void write(Env clients, SourceWriter writer, Write insert) {
            Duration sent = sim.elapsed();
            Operation change = new Operation.Change(insert, Datum.toRow(List.of(Datum.of(++keys))), 0);
            writer.begin().commit(List.of(change), result -> {
                if (result instanceof TransactionResult.Done done) {
                    saved.get(insert.table().source()).put(done.position(), new Saved(sent, sim.elapsed()));
                }
            });
            clients.schedule(Duration.ofNanos(sim.random().nextLong(6_000_000)), () -> write(clients, writer, insert));
        }

        void pausePrimaries(Duration length, Duration meanGap) {
            names.forEach(name -> pauseLater(name, length, meanGap));
        }

        private void pauseLater(String source, Duration length, Duration meanGap) {
            sim.after(
                    length.plusNanos(
                            sim.random().nextLong(2 * meanGap.minus(length).toNanos())),
                    () -> {
                        for (String voter : sim.config().sourceVoters(source)) {
                            SimNode node = sim.node(voter);
                            if (node.isRunning()
                                    && node.instance(Node.class).status().leader()) {
                                node.pause();
                                sim.after(length, node::resume);
                            }
                        }
                        pauseLater(source, length, meanGap);
                    });
        }

        /** None holds a commit that was sent after one that it lacks was acknowledged, and any two are ordered where they overlap. */
        void checkMoments() {
            for (Logged entry : logged) {
                checkInstant(entry);
                Duration lastSent = Duration.ZERO;
                Duration firstLacked = sim.elapsed();
                for (String source : entry.frontier.sources()) {
                    long position = entry.frontier.position(source);
                    Map.Entry<Long, Saved> held = saved.get(source).floorEntry(position);
                    Map.Entry<Long, Saved> lacked = saved.get(source).higherEntry(position);
                    if (held != null && held.getValue().sent.compareTo(lastSent) > 0) {
                        lastSent = held.getValue().sent;
                    }
                    if (lacked != null && lacked.getValue().acknowledged.compareTo(firstLacked) < 0) {
                        firstLacked = lacked.getValue().acknowledged;
                    }
                }
                assertThat(lastSent).as("the last commit in %s", entry).isLessThanOrEqualTo(firstLacked);
                for (Logged other : logged) {
                    List<String> shared = entry.frontier.sources().stream()
                            .filter(other.frontier::has)
                            .toList();
                    Frontier one = entry.frontier.restrict(shared);
                    Frontier two = other.frontier.restrict(shared);
                    if (!one.covers(two) && !two.covers(one)) {
                        throw new AssertionError(entry + " and " + other + " are not ordered");
                    }
                }
            }
        }

        /** From the acknowledgement of each commit in this time, shortest first. */
        List<Duration> waitsForAMomentOfAll(Duration from, Duration until) {
            List<Logged> whole = logged.stream()
                    .filter(entry -> entry.frontier.hasAll(names))
                    .toList();
            List<Duration> waits = new ArrayList<>();
            saved.forEach((source, commits) -> commits.forEach((position, commit) -> {
                if (commit.acknowledged.compareTo(from) >= 0 && commit.acknowledged.compareTo(until) < 0) {
                    waits.add(whole.stream()
                            .filter(entry -> entry.frontier.position(source) >= position)
                            .map(Logged::at)
                            .findFirst()
                            .orElse(sim.elapsed())
                            .minus(commit.acknowledged));
                }
            }));
            waits.sort(null);
            return waits;
        }
    }
}
