package io.freshet.sim;

import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/**
 * The simulated network. Like TCP, a link that is cut off stalls and later resumes. Messages are lost, and so repeated
 * or reordered by whoever retries, when links break.
 */
public final class SimNetwork {
    private final Simulation simulation;
    private final SplittableRandom random;
    private final Set<Pipe> pipes = new LinkedHashSet<>();
    private final List<BiPredicate<String, String>> cuts = new ArrayList<>();
    private BiPredicate<String, byte[]> omitted = (_, _) -> false;
    private long shortestNanos = 50_000;
    private long longestNanos = 500_000;
    private int windowBytes = 1 << 20;

    SimNetwork(Simulation simulation, SplittableRandom random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** From now on, the named nodes reach each other and no other node or tool. Cuts add up until {@link #heal}. */
    public void isolate(Collection<String> names) {
        Set<String> inside = Set.copyOf(names);
        cut((from, to) -> inside.contains(from) != inside.contains(to));
    }

    /** From now on, the named nodes reach each other and no other node or tool. */
    public void isolate(String... names) {
        isolate(List.of(names));
    }

    /** From now on, nothing gets from one node to the other. The way back stays open. */
    public void cutOneWay(String sender, String receiver) {
        cut((from, to) -> from.equals(sender) && to.equals(receiver));
    }

    /** From now on, nothing gets from one node to another if the test holds for their names. */
    public void cut(BiPredicate<String, String> fromTo) {
        cuts.add(fromTo);
    }

    /** From now on, a message is left out if the test holds for its protocol's id and its bytes, as if its sender had not got that far. */
    public void omit(BiPredicate<String, byte[]> messages) {
        omitted = messages;
    }

    /** Ends every cut. */
    public void heal() {
        cuts.clear();
        wakeAll();
    }

    /** Sets the range of one-way delays. It starts at 0.05 to 0.5 ms. */
    public void setDelay(Duration shortest, Duration longest) {
        shortestNanos = shortest.toNanos();
        longestNanos = longest.toNanos();
    }

    /** Sets how many bytes a link holds before it stops being writable. A small window tests back-pressure. */
    public void setWindow(int bytes) {
        windowBytes = bytes;
    }

    /** Breaks each link of this node with the given chance, losing a tail of what was in flight either way. */
    public void breakLinks(String node, double chance) {
        for (Pipe pipe : List.copyOf(pipes)) {
            if (pipe.isOpenedBetween(node) && random.nextDouble() < chance) {
                pipe.breakBothWays();
            }
        }
    }

    <Q, R> Link<Q> connect(SimEnv env, String node, Protocol<Q, R> protocol, Link.Listener<R> listener) {
        Pipe out = Pipe.pair(this, env.process.node, simulation.locate(node, env.config()), protocol.id());
        SimLink<Q, R> link = new SimLink<>(env, out, protocol.requests(), protocol.replies());
        link.listen(listener);
        out.open();
        return link;
    }

    /** Makes a cut, and returns what ends that cut alone. */
    Runnable cutUntilRun(BiPredicate<String, String> fromTo) {
        cut(fromTo);
        return () -> {
            cuts.remove(fromTo);
            wakeAll();
        };
    }

    /** Stops each direction of each of a node's present links with the given chance, and returns what lets them go on. */
    Runnable holdUntilRun(String node, double chance) {
        List<Pipe> held = pipes.stream()
                .filter(pipe -> pipe.touches(node) && random.nextDouble() < chance)
                .toList();
        held.forEach(Pipe::hold);
        return () -> held.forEach(Pipe::release);
    }

    void wakeAll() {
        List.copyOf(pipes).forEach(Pipe::wake);
    }

    void register(Pipe pipe) {
        pipes.add(pipe);
    }

    void forget(Pipe pipe) {
        pipes.remove(pipe);
    }

    boolean omits(String protocol, byte[] message) {
        return omitted.test(protocol, message);
    }

    boolean isCut(SimNode from, SimNode to) {
        for (BiPredicate<String, String> cut : cuts) {
            if (cut.test(from.name(), to.name())) {
                return true;
            }
        }
        return false;
    }

    long drawDelayNanos() {
        return random.nextLong(shortestNanos, longestNanos + 1);
    }

    boolean drawLoss(SimNode from, SimNode to) {
        int percent = Math.max(from.lossPercent(), to.lossPercent());
        return percent > 0 && random.nextInt(100) < percent;
    }

    int drawSurvivors(int inFlight) {
        return random.nextInt(inFlight + 1);
    }

    int windowBytes() {
        return windowBytes;
    }

    Scheduler scheduler() {
        return simulation.scheduler();
    }
}
