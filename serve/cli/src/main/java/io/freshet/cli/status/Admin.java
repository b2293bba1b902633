package io.freshet.cli.status;

import io.freshet.capture.log.CaptureProtocol;
import io.freshet.catalog.SourceDef;
import io.freshet.cli.CommandException;
import io.freshet.consensus.client.GoOnWithout;
import io.freshet.consensus.client.KnownMoves;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Versions;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.AdminClient;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.VersionException;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import io.freshet.runtime.real.NettyEnv;
import io.freshet.runtime.roll.Heard;
import io.freshet.runtime.roll.RollReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A command's links to the nodes, on a loop of their own. */
public final class Admin implements AutoCloseable {
    /** Twice the time after which a busy node says that it is busy. */
    static final Duration PATIENCE = Duration.ofSeconds(1);

    /** However late a command is, a busy node gets the time to say so. */
    private static final Duration LEAST_PATIENCE = Duration.ofMillis(600);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final int MOST_ASKED = 100;
    private static final int ASKED_OF_EACH_ROLE = 3;

    private final NettyEnv env;
    private final AdminClient client;
    private final RollReader roll;
    private final RollReader rollInTouch;
    private final CompletableFuture<Boolean> askedForMembership = new CompletableFuture<>();

    /** Returns once it has the latest membership, or has given up on it. */
    public Admin(ClusterConfig config) {
        this(atOwnVersion(config), true);
    }

    private Admin(CurrentConfig current, boolean awaitsMembership) {
        env = NettyEnv.tool(current, "command", failure -> {
            System.err.println("freshet: " + (failure instanceof VersionException ? failure.getMessage() : failure));
            Runtime.getRuntime().halt(1);
        });
        client = new AdminClient(env);
        roll = new RollReader(env);
        rollInTouch = new RollReader(env);
        // Even the only copy of the file is old if a change has outlived its command.
        if (!current.get().nodes().isEmpty()) {
            env.execute(() -> MembershipRelay.ask(env, () -> askedForMembership.complete(true)));
            askedForMembership.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } else {
            askedForMembership.complete(false);
        }
        if (awaitsMembership) {
            askedForMembership.join();
        }
    }

    /** For a command with a deadline, which can't wait for silent nodes twice. It asks for the membership meanwhile. */
    public static Admin inAHurry(ClusterConfig config) {
        return new Admin(atOwnVersion(config), false);
    }

    /** A link's first frames would raise or end the nodes of an older cluster that is still running. */
    private static CurrentConfig atOwnVersion(ClusterConfig config) {
        if (config.spokenVersion() < Versions.OF_THIS_BUILD.oldest()) {
            requireOwnRelease(config);
        }
        return new CurrentConfig(config);
    }

    /** Fails if the cluster is running, but at a version that this build doesn't speak, whose nodes its requests could end or mislead. */
    public static void requireOwnRelease(ClusterConfig config) {
        List<String> asked = Stream.of(Role.values())
                .flatMap(role -> config.names(role).stream().limit(ASKED_OF_EACH_ROLE))
                .toList();
        Versions sinceTheFirst = new Versions(Versions.FIRST, Versions.OF_THIS_BUILD.newest());
        try (Admin admin = new Admin(new CurrentConfig(config, sinceTheFirst, ClusterVersion::raiseTo), false)) {
            boolean isOlder = config.spokenVersion() < Versions.OF_THIS_BUILD.oldest();
            CommandException.require(
                    !isOlder || admin.client.areMostInReach(asked, CALL_TIMEOUT),
                    "the cluster file is an earlier release's, and most nodes are silent, so they may still be running that");
            CommandException.require(
                    admin.client
                            .firstFormat(asked, isOlder ? CALL_TIMEOUT : PATIENCE)
                            .map(Versions.OF_THIS_BUILD::include)
                            .orElse(true),
                    "the cluster's nodes are of another release: use that release's command, or stop them all and start them with this one");
        }
    }

    /** {@link #config}, once the membership has been asked for. */
    CompletableFuture<ClusterConfig> latestConfig() {
        return askedForMembership.thenApply(_ -> config());
    }

    /** The cluster with the latest membership heard of, since this machine's file may be an old one. */
    public ClusterConfig config() {
        return env.config();
    }

    /** Keeps {@link #config} up to date from now on. */
    public void followMembership() {
        env.execute(() -> MembershipRelay.join(env));
    }

    /** What those of these nodes that answer say. */
    public Map<String, AdminClient.Report> reports(List<String> nodes) {
        return reports(nodes, new Patience(env, PATIENCE));
    }

    private Map<String, AdminClient.Report> reports(List<String> nodes, Patience patience) {
        Map<String, AdminClient.Report> reports = new ConcurrentHashMap<>();
        patience.waitFor(done -> client.status(without(reports.keySet(), nodes), CALL_TIMEOUT, reports::put, done))
                .join();
        return Map.copyOf(reports);
    }

    /** Each node's last heartbeat, as the controller's voters have it. It listens this long for a silent voter. */
    public Map<String, Heard> roll(Duration patience) {
        new Patience(env, patience).waitFor(roll::refresh).join();
        return CompletableFuture.supplyAsync(roll::heard, env).join();
    }

    /** The same, as those voters have it that know of a leader. One that is cut off still hears the nodes that are cut off with it. */
    public Map<String, Heard> rollInTouch() {
        List<String> keepers = reports(config().names(Role.CONTROLLER)).entrySet().stream()
                .filter(voter -> voter.getValue().status().ready())
                .map(Map.Entry::getKey)
                .toList();
        if (!keepers.isEmpty()) {
            new Patience(env, Duration.ofSeconds(1))
                    .waitFor(done -> rollInTouch.refresh(keepers, done))
                    .join();
        }
        return CompletableFuture.supplyAsync(rollInTouch::heard, env).join();
    }

    /** Asking each of a thousand nodes takes long, so those whose heartbeat is not overdue are taken at its word. */
    private Map<String, NodeStatus> statusesByRoll(Duration patience) {
        Map<String, NodeStatus> statuses = new HashMap<>();
        if (config().nodes().size() > MOST_ASKED) {
            long asked = System.nanoTime();
            roll(patience).forEach((node, heard) -> {
                if (!heard.isOverdue(asked)) {
                    statuses.put(node, heard.vitals().status());
                }
            });
        }
        return statuses;
    }

    public Env env() {
        return env;
    }

    /** A new client of the controller. */
    public ControllerClient controller() {
        return CompletableFuture.supplyAsync(() -> new ControllerClient(env, _ -> {}), env)
                .join();
    }

    public AdminClient client() {
        return client;
    }

    /** What the nodes that answer say. Of those with no recent heartbeat, it asks only the first hundred. */
    public Map<String, NodeStatus> statuses() {
        Map<String, NodeStatus> statuses = statusesByRoll(PATIENCE.dividedBy(2));
        reports(without(statuses.keySet(), names(config().nodes())).stream()
                        .limit(MOST_ASKED)
                        .toList())
                .forEach((node, report) -> statuses.put(node, report.status()));
        return statuses;
    }

    /** Each of the nodes that has no status was asked, and refused or stayed silent. */
    record Survey(ClusterConfig config, Map<String, NodeStatus> statuses) {}

    /** Asks every node, also those that it hears of meanwhile. */
    Survey survey(Deadline deadline) {
        Map<String, NodeStatus> statuses = new HashMap<>();
        ClusterConfig first = config();
        survey(first.nodes(), deadline, statuses);
        ClusterConfig latest = deadline.await(latestConfig(), config());
        Set<NodeSpec> asked = Set.copyOf(first.nodes());
        survey(without(asked, latest.nodes()), deadline, statuses);
        return new Survey(latest, statuses);
    }

    private void survey(List<NodeSpec> nodes, Deadline deadline, Map<String, NodeStatus> statuses) {
        if (!nodes.isEmpty()) {
            statuses.putAll(statusesByRoll(deadline.cap(PATIENCE.dividedBy(2))));
            reports(without(statuses.keySet(), names(nodes)), new Patience(env, LEAST_PATIENCE, PATIENCE, deadline))
                    .forEach((node, report) -> statuses.put(node, report.status()));
        }
    }

    private static List<String> names(List<NodeSpec> nodes) {
        return nodes.stream().map(NodeSpec::name).toList();
    }

    private static <T> List<T> without(Set<T> some, List<T> all) {
        return all.stream().filter(each -> !some.contains(each)).toList();
    }

    /** Orders a voter to stop waiting to hear from a lost one. A capture node is a voter of each of its group's sources. */
    public void goOn(String voter, GoOnWithout order) {
        if (config().node(voter).role() == Role.CAPTURE) {
            for (SourceDef source : controller().refreshCatalog().join().followed()) {
                if (!config().sourceVoters(source.name()).contains(voter)) {
                    continue;
                }
                call(
                        ForwardingEnv.withInstances(env, _ -> CaptureProtocol.instanceOf(source)),
                        voter,
                        GoOnWithout.PROTOCOL,
                        order);
            }
        } else {
            call(env, voter, GoOnWithout.PROTOCOL, order);
        }
    }

    /** How many moves of the controller's voters one of them remembers. */
    public long movesKnownTo(String voter) {
        return call(env, voter, KnownMoves.PROTOCOL, new KnownMoves.Ask()).count();
    }

    private static <Q, R> R call(Env env, String voter, Protocol<Q, R> protocol, Q request) {
        CompletableFuture<Outcome<R>> outcome = new CompletableFuture<>();
        env.execute(() -> new CallClient<>(env, voter, protocol).call(request, PATIENCE, outcome::complete));
        return switch (outcome.join()) {
            case Outcome.Done<R>(R reply) -> reply;
            case Outcome.NotExecuted<R>(String reason) -> throw new CommandException(reason);
            case Outcome.Unknown<R>(String reason) -> throw new CommandException(reason);
        };
    }

    @Override
    public void close() {
        env.close();
    }
}
