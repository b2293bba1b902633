package io.freshet.sim;

import io.freshet.runtime.Node;
import io.freshet.runtime.admin.Ailment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Strikes running {@link Node}s with random, overlapping faults, each of which ends by itself.
 *
 * <p>Each run draws its own subset of the kinds of fault, since a mix of all of them mostly tests a cluster that is
 * down. The one limit is the one that Freshet states: at most one disk of a replicated group is bad at a time.
 */
public final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final int LONGEST_DELAY_MILLIS = 8000;

    /** The kinds of fault. */
    public enum Fault {
        KILL,
        POWER_LOSS,
        POWER_LOSS_EVERYWHERE,
        PAUSE,
        PARTITION,
        ONE_WAY_CUT,
        BROKEN_LINKS,
        SLOW_NETWORK,
        SLOW_DISK,
        FULL_DISK,
        CLOCK_JUMP,
        REPLAY_LAG,
        WIPED_DISK,
        OLD_DISK,
        FLIPPED_BIT
    }

    private final Simulation sim;
    private final RandomGenerator random;
    private final List<String> victims;
    private final List<String> everyone;
    private final List<Runnable> repairs = new ArrayList<>();
    private final Map<String, SimDisk.Copy> oldDisks = new HashMap<>();
    private final Set<String> badDisks = new HashSet<>();
    private final Set<String> wiped = new HashSet<>();
    private List<Fault> kinds;
    private boolean stopped;

    /**
     * An injector that has not started.
     *
     * @param victims the nodes that may fail
     * @param bystanders further nodes or tools, which are only ever cut off
     */
    public FaultInjector(Simulation sim, List<String> victims, List<String> bystanders) {
        this.sim = sim;
        this.random = sim.random();
        this.victims = List.copyOf(victims);
        this.everyone = new ArrayList<>(victims);
        everyone.addAll(bystanders);
        this.kinds = new ArrayList<>(EnumSet.allOf(Fault.class));
        int keep = random.nextInt(2, kinds.size() + 1);
        while (kinds.size() > keep) {
            kinds.remove(random.nextInt(kinds.size()));
        }
    }

    /** Uses these kinds of fault instead of a random subset. */
    public FaultInjector only(Fault... chosen) {
        kinds = List.of(chosen);
        return this;
    }

    /** Starts a fault this often, on average. */
    public void start(Duration meanGap) {
        sim.after(Duration.ofNanos(random.nextLong(2 * meanGap.toNanos())), () -> {
            if (!stopped) {
                badDisks.removeIf(this::hasRecovered);
                strike(pick(kinds), sim.node(pick(victims)));
                start(meanGap);
            }
        });
    }

    /** Also makes messages very late, this often on average: it holds up some of a node's links, or pauses it, for long. */
    public void startDelays(Duration meanGap) {
        sim.after(Duration.ofNanos(random.nextLong(2 * meanGap.toNanos())), () -> {
            if (!stopped) {
                SimNode node = sim.node(pick(victims));
                Duration delay = Duration.ofMillis(random.nextInt(LONGEST_DELAY_MILLIS));
                if (random.nextInt(4) == 0) {
                    node.pause();
                    undoAfter(delay, node::resume);
                } else {
                    undoAfter(delay, sim.network().holdUntilRun(node.name(), random.nextDouble()));
                }
                startDelays(meanGap);
            }
        });
    }

    /** Also makes a node sick, this often on average, and mostly for long enough that its work is moved. */
    public void startAilments(Duration meanGap) {
        sim.after(Duration.ofNanos(random.nextLong(2 * meanGap.toNanos())), () -> {
            if (!stopped) {
                SimNode node = sim.node(pick(victims));
                Ailment ailment = pick(List.of(Ailment.values()));
                node.setAilment(ailment, random.nextInt(1, ailment == Ailment.SLOW_DISK ? 800 : 15));
                undoAfter(Duration.ofMillis(random.nextInt(LONGEST_DELAY_MILLIS)), () -> node.setAilment(ailment, 0));
                startAilments(meanGap);
            }
        });
    }

    /** Ends every fault now, and starts no more. */
    public void stop() {
        stopped = true;
        while (!repairs.isEmpty()) {
            repairs.removeFirst().run();
        }
        victims.stream().map(sim::node).forEach(FaultInjector::revive);
    }

    /** Whether it has wiped the disks of most of these nodes, one at a time. */
    public boolean hasWipedMostOf(List<String> nodes) {
        return 2 * nodes.stream().filter(wiped::contains).count() > nodes.size();
    }

    private void strike(Fault fault, SimNode node) {
        LOG.debug("{}: {} strikes {}", sim.elapsed(), fault, node.name());
        switch (fault) {
            case KILL -> crash(node, node::kill);
            case POWER_LOSS -> crash(node, node::losePower);
            case POWER_LOSS_EVERYWHERE -> {
                if (random.nextInt(4) == 0) {
                    victims.stream().map(sim::node).forEach(each -> crash(each, each::losePower));
                }
            }
            case PAUSE -> forAWhile(node::pause, node::resume);
            case PARTITION -> partition(node);
            case ONE_WAY_CUT -> cutOneWay(node.name());
            case BROKEN_LINKS -> sim.network().breakLinks(node.name(), random.nextDouble());
            case SLOW_NETWORK ->
                forAWhile(
                        () -> sim.network().setDelay(Duration.ZERO, Duration.ofMillis(random.nextInt(1, 200))),
                        () -> sim.network().setDelay(Duration.ofNanos(50_000), Duration.ofNanos(500_000)));
            case SLOW_DISK ->
                forAWhile(
                        () -> node.setOffloadTime(Duration.ofMillis(random.nextInt(5, 800))),
                        () -> node.setOffloadTime(Duration.ofMillis(1)));
            case FULL_DISK -> fillDisk(node);
            case CLOCK_JUMP -> {
                Duration jump = Duration.ofSeconds(random.nextInt(-100_000, 100_000));
                forAWhile(() -> node.jumpClock(jump), () -> node.jumpClock(jump.negated()));
            }
            case REPLAY_LAG ->
                forAWhile(() -> lag(node, Duration.ofMillis(random.nextInt(3000))), () -> lag(node, Duration.ZERO));
            case WIPED_DISK ->
                spoilDisk(node, () -> {
                    wiped.add(node.name());
                    node.disk().wipe();
                });
            case OLD_DISK -> swapDisk(node);
            case FLIPPED_BIT -> spoilDisk(node, () -> node.disk().flipBit(""));
        }
    }

    private void crash(SimNode node, Runnable how) {
        forAWhile(how, () -> revive(node));
    }

    private void partition(SimNode node) {
        Set<String> side = new HashSet<>(Set.of(node.name()));
        if (random.nextBoolean()) {
            everyone.stream().filter(_ -> random.nextInt(3) == 0).forEach(side::add);
        }
        undoLater(sim.network().cutUntilRun((from, to) -> side.contains(from) != side.contains(to)));
    }

    private void cutOneWay(String name) {
        String other = pick(everyone);
        undoLater(sim.network()
                .cutUntilRun(
                        switch (random.nextInt(3)) {
                            case 0 -> (from, to) -> from.equals(name) && !to.equals(name);
                            case 1 -> (from, to) -> to.equals(name) && !from.equals(name);
                            default -> (from, to) -> from.equals(name) && to.equals(other);
                        }));
    }

    private void fillDisk(SimNode node) {
        node.disk().setCapacity(node.disk().usedBytes() + random.nextInt(2000));
        undoLater(() -> {
            node.disk().setCapacity(Long.MAX_VALUE);
            revive(node);
        });
    }

    private void swapDisk(SimNode node) {
        SimDisk.Copy old = oldDisks.put(node.name(), node.disk().copy());
        if (old != null) {
            spoilDisk(node, () -> node.disk().restore(old));
        }
    }

    private void spoilDisk(SimNode node, Runnable how) {
        if (node.spec().role().isVoter()) {
            boolean anotherIsBad = sim.config().groupOf(node.spec()).stream()
                    .anyMatch(member -> !member.equals(node.name()) && badDisks.contains(member));
            if (anotherIsBad) {
                return;
            }
            badDisks.add(node.name());
        }
        crash(node, () -> {
            node.kill();
            how.run();
        });
    }

    private boolean hasRecovered(String name) {
        SimNode node = sim.node(name);
        return node.isRunning() && node.instance(Node.class).status().ready();
    }

    private static void lag(SimNode node, Duration lag) {
        if (node.isRunning()) {
            node.instance(Node.class).injectReplayLag(lag);
        }
    }

    private static void revive(SimNode node) {
        if (!node.isRunning()) {
            node.restart();
        }
    }

    private void forAWhile(Runnable fault, Runnable repair) {
        fault.run();
        undoLater(repair);
    }

    // Short faults hit the races, and long ones the timeouts.
    private void undoLater(Runnable repair) {
        undoAfter(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 100 : 2500)), repair);
    }

    private void undoAfter(Duration delay, Runnable repair) {
        Runnable once = () -> repair.run();
        repairs.add(once);
        sim.after(delay, () -> {
            if (repairs.remove(once)) {
                once.run();
            }
        });
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
