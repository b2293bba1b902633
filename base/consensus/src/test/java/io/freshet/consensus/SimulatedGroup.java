package io.freshet.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.ListNode.Request;
import io.freshet.consensus.ListNode.Size;
import io.freshet.consensus.client.LeaderClient;
import io.freshet.core.Versions;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Outcome;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A group of {@link ListNode}s with tiny checkpoints, whose every step and every answer is checked. */
final class SimulatedGroup implements ListNode.Observer {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    final Simulation sim;
    List<String> names;
    final List<Long> history = new ArrayList<>();
    final Set<Long> terms = new HashSet<>();

    private final Map<String, Env> running = new TreeMap<>();
    private final Set<Long> applied = new HashSet<>();
    private final Set<Long> refused = new HashSet<>();
    final LeaderClient<Request, Size> client;
    private long nextNumber;
    private int largestSizeSeen;

    SimulatedGroup(long seed) {
        this(seed, SimClusters.of(List.of(), 0, 0, 0));
    }

    SimulatedGroup(long seed, ClusterConfig config) {
        sim = new Simulation(seed, config.withSetting("consensus.checkpoint_bytes", 2000 << Math.floorMod(seed, 8)));
        sim.afterEachEvent(LoggedErrors::failOnAny);
        names = config.names(Role.CONTROLLER);
        names.forEach(this::start);
        client = newClient("client");
    }

    void start(String name) {
        sim.node(name).start(env -> {
            running.put(name, env);
            return new ListNode(env, this);
        });
    }

    /** Lists two more members. Each running node hears of it at a time of its own, and the newcomers start. */
    void grow() {
        ClusterConfig before = sim.config();
        Membership grown = before.membership()
                .apply(Membership.Change.raisingTo(Versions.OF_THIS_BUILD.newest()))
                .apply(Membership.Change.joining(SimClusters.furtherVoters(before)));
        sim.setConfig(before.with(grown));
        List<String> founders = names;
        names = sim.config().names(Role.CONTROLLER);
        running.values()
                .forEach(env ->
                        sim.after(soon(), () -> env.execute(() -> env.current().adopt(grown))));
        names.stream().filter(name -> !founders.contains(name)).forEach(name -> sim.after(soon(), () -> start(name)));
    }

    private Duration soon() {
        return Duration.ofMillis(sim.random().nextInt(1000));
    }

    LeaderClient<Request, Size> newClient(String name) {
        running.put(name, sim.tool(name));
        return new LeaderClient<>(running.get(name), names, ListNode.PROTOCOL);
    }

    @Override
    public void holds(int place, long number) {
        if (place == history.size()) {
            history.add(number);
            require(applied.add(number), "a command was applied twice");
            require(!refused.contains(number), "a refused command was applied");
        }
        require(history.get(place) == number, "members disagree");
    }

    @Override
    public void leads(long term, int size) {
        require(terms.add(term), "a term had two leaderships");
    }

    void add(LeaderClient<Request, Size> through, Consumer<Outcome<Size>> done) {
        long number = nextNumber++;
        through.call(new ListNode.Add(number, sim.random().nextInt(100)), TIMEOUT, outcome -> {
            if (outcome instanceof Outcome.Done(Size(int size))) {
                require(history.get(size - 1) == number, "a command got another's result");
                largestSizeSeen = Math.max(largestSizeSeen, size);
            } else if (outcome instanceof Outcome.NotExecuted) {
                refused.add(number);
                require(!applied.contains(number), "an applied command was refused");
            }
            done.accept(outcome);
        });
    }

    void measure(LeaderClient<Request, Size> through) {
        int atLeast = history.size();
        through.callIdempotent(new ListNode.Measure(), TIMEOUT, outcome -> {
            if (outcome instanceof Outcome.Done(Size(int size))) {
                require(size >= atLeast, "a read was stale");
            }
        });
    }

    Outcome<Size> add() {
        return sim.await(done -> add(client, done));
    }

    /** Commits this many commands, one after another. */
    void commit(int count) {
        int target = history.size() + count;
        Duration deadline = sim.elapsed().plusMinutes(5);
        while (largestSizeSeen < target) {
            add();
            assertThat(sim.elapsed()).as("time taken to commit").isLessThan(deadline);
        }
    }

    ListNode member(String name) {
        return sim.node(name).instance(ListNode.class);
    }

    SimNode leader() {
        sim.runUntil(() -> client.leader() != null);
        return sim.node(client.leader());
    }

    List<SimNode> followers() {
        SimNode leader = leader();
        return names.stream()
                .map(sim::node)
                .filter(node -> !node.equals(leader))
                .toList();
    }

    /** Waits until every member is ready and holds every command. */
    void settle() {
        sim.runUntil(() -> names.stream()
                .map(this::member)
                .allMatch(member -> member.numbers.size() == history.size()
                        && member.status().ready()));
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new AssertionError(problem);
        }
    }
}
