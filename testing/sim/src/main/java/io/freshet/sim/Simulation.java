package io.freshet.sim;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A simulated cluster. Nothing happens except inside the {@code run} and {@code await} methods; between them the test
 * may call any node's objects directly. An exception on any loop fails the test and names the seed.
 *
 * {@snippet :
 * Simulation sim = new Simulation(seed, SimClusters.of(List.of("orders"), 1, 2, 1));
 * sim.node("orders-1").start(SourceVoterNode::start);
 * Env client = sim.tool("client");
 * Outcome<Reply> outcome = sim.await(done -> new LeaderClient<>(client, voters, PROTOCOL).call(q, timeout, done));
 * sim.node("orders-1").kill();
 * sim.runFor(Duration.ofSeconds(1));
 * }
 */
public final class Simulation {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final long seed;
    private final SplittableRandom random;
    private final Scheduler scheduler;
    private final SimNetwork network;
    private final Map<String, SimNode> nodes = new LinkedHashMap<>();
    private final List<Runnable> invariants = new ArrayList<>();
    private final List<SimNode> replaced = new ArrayList<>();
    private ClusterConfig config;
    private BiConsumer<String, Runnable> turns = (_, turn) -> turn.run();

    /** A cluster in which no node is running yet. */
    public Simulation(long seed, ClusterConfig config) {
        this.seed = seed;
        this.config = config;
        this.random = new SplittableRandom(seed);
        this.scheduler = new Scheduler();
        this.network = new SimNetwork(this, random.split());
    }

    /** The cluster file that nodes read when they start. */
    public ClusterConfig config() {
        return config;
    }

    /** Changes the cluster file. Running nodes don't read it again. */
    public void setConfig(ClusterConfig newConfig) {
        config = newConfig;
    }

    /** Random numbers for the test's own choices. */
    public RandomGenerator random() {
        return random;
    }

    /** The network, with its faults. */
    public SimNetwork network() {
        return network;
    }

    /** A node's machine, with its faults. A name that is not in the cluster file is a tool's. */
    public SimNode node(String name) {
        return nodes.computeIfAbsent(name, _ -> new SimNode(this, name, random.split()));
    }

    /** Gives the name to a new machine with an empty disk. The old one can go on running, and is reached by whoever knows no better. */
    public SimNode replaceMachine(String name, ClusterConfig file) {
        SimNode old = node(name);
        old.keepFile(old.file());
        replaced.add(old);
        nodes.remove(name);
        node(name).keepFile(file);
        nodes.values().stream()
                .map(SimNode::process)
                .filter(Objects::nonNull)
                .forEach(SimProcess::breakLinksToMovedNodes);
        return node(name);
    }

    /** The machine at the address that this cluster file has for a name. */
    SimNode locate(String name, ClusterConfig known) {
        return replaced.stream()
                .filter(old -> old.name().equals(name)
                        && !old.isElsewhereIn(known)
                        && node(name).isElsewhereIn(known))
                .findFirst()
                .orElseGet(() -> node(name));
    }

    /** Whether a process with this cluster file would refuse the machine, for not being where its node is. */
    boolean isImpostor(SimNode machine, ClusterConfig known) {
        return !replaced.isEmpty() && machine.isElsewhereIn(known);
    }

    /** Starts a node that runs nothing yet, and returns its loop. */
    public Env tool(String name) {
        return node(name).start(Function.identity());
    }

    /** The simulated time since the start. */
    public Duration elapsed() {
        return Duration.ofNanos(scheduler.now());
    }

    /** Sets the least time between any two events. It starts at a microsecond, which thousands of nodes would use up. */
    public void setEventSpacing(Duration spacing) {
        scheduler.setNanosPerEvent(spacing.toNanos());
    }

    /** Runs a step of the test itself after a delay, whatever happens to the nodes. */
    public void after(Duration delay, Runnable step) {
        scheduler.add(delay.toNanos(), step);
    }

    /** Runs a check after every event from now on. */
    public void afterEachEvent(Runnable invariant) {
        invariants.add(invariant);
    }

    /** Lets this much simulated time pass. */
    public void runFor(Duration duration) {
        run(() -> false, duration);
    }

    /** Runs until the condition holds, and fails if that takes more than a simulated minute. */
    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, PATIENCE);
    }

    /** Runs until the condition holds, and fails if that takes longer than the limit. */
    public void runUntil(BooleanSupplier condition, Duration limit) {
        if (!run(condition, limit)) {
            throw new AssertionError(where() + ": the condition did not hold within " + limit);
        }
    }

    /** Starts an operation that takes a callback, and runs until it gives its result. */
    public <T> T await(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    /** A hash of every event's time and every message so far. Two runs of one seed have the same. */
    public long fingerprint() {
        return scheduler.fingerprint();
    }

    Scheduler scheduler() {
        return scheduler;
    }

    private boolean run(BooleanSupplier condition, Duration limit) {
        long deadline = scheduler.now() + limit.toNanos();
        try {
            while (!condition.getAsBoolean()) {
                if (!scheduler.runNext(deadline)) {
                    return false;
                }
                invariants.forEach(Runnable::run);
            }
            return true;
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(where() + ": " + e, e);
        }
    }

    private String where() {
        return "seed %d at %.6f s%s".formatted(seed, scheduler.now() / 1e9, scheduler.describeThread());
    }

    /** Has every turn of a loop run by this, which is given the loop's name, such as {@code gateway-1/main}. */
    public void runTurnsThrough(BiConsumer<String, Runnable> runner) {
        turns = runner;
    }

    /** How many cores every node has. The seed picks from 1 to 4. */
    public int cores() {
        return 1 + Math.floorMod(seed / 2, 4);
    }

    void takeTurn(String loop, Runnable turn) {
        turns.accept(loop, turn);
    }
}
