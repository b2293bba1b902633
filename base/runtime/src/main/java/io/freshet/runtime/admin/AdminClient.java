package io.freshet.runtime.admin;

import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.AdminMessages.Reply;
import io.freshet.runtime.admin.AdminMessages.Request;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A command's side of the admin protocol. Its methods block, so call them from any thread but the Env's own. */
public final class AdminClient {
    private static final Duration ORDER_TIMEOUT = Duration.ofMillis(1500);

    /** A node that has answered. */
    public record Report(long pid, NodeStatus status) {}

    private final Env env;
    private final Map<String, CallClient<Request, Reply>> clients = new HashMap<>();

    /** A client on a tool's loop, such as {@code NettyEnv.tool}. Closing that closes the client's links. */
    public AdminClient(Env env) {
        this.env = env;
    }

    /** Asks every node at once, and leaves out those that do not answer in time. A busy node takes 0.5 s to say so. */
    public Map<String, Report> status(Duration timeout) {
        return reports(ask(allNodes(), new AdminMessages.GetStatus(), timeout));
    }

    /** Asks without blocking. On the loop, it hands over each report as it comes, and says when no more will. */
    public void status(List<String> nodes, Duration timeout, BiConsumer<String, Report> heard, Runnable done) {
        var _ = CompletableFuture.allOf(send(nodes, new AdminMessages.GetStatus(), timeout).entrySet().stream()
                        .map(answer -> answer.getValue()
                                .thenAccept(outcome -> reports(Map.of(answer.getKey(), outcome))
                                        .forEach(heard)))
                        .toArray(CompletableFuture[]::new))
                .thenRunAsync(done, env);
    }

    private static Map<String, Report> reports(Map<String, Outcome<Reply>> outcomes) {
        Map<String, Report> reports = new LinkedHashMap<>();
        outcomes.forEach((name, outcome) -> {
            if (outcome instanceof Outcome.Done(AdminMessages.Status(long pid, NodeStatus status, Integer _))) {
                reports.put(name, new Report(pid, status));
            }
        });
        return reports;
    }

    /** Like {@link #status(Duration)}, for these nodes only. */
    public Map<String, Report> status(List<String> nodes, Duration timeout) {
        return reports(ask(nodes, new AdminMessages.GetStatus(), timeout));
    }

    /** The format that the first of these nodes to answer writes, which tells its release. It is 0 for those before format 4. */
    public Optional<Integer> firstFormat(List<String> nodes, Duration timeout) {
        CompletableFuture<Optional<Integer>> found = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(send(nodes, new AdminMessages.GetStatus(), timeout).values().stream()
                        .map(answer -> answer.thenAccept(outcome -> {
                            if (outcome instanceof Outcome.Done(AdminMessages.Status status)) {
                                found.complete(Optional.of(Objects.requireNonNullElse(status.format(), 0)));
                            }
                        }))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> found.complete(Optional.empty()));
        return found.join();
    }

    /** For each node that answers, a number that is new at every start. A pid isn't, in a container. */
    public Map<String, Long> starts(List<String> nodes) {
        Map<String, Long> starts = new LinkedHashMap<>();
        ask(nodes, new AdminMessages.GetStart(), ORDER_TIMEOUT).forEach((node, outcome) -> {
            if (outcome instanceof Outcome.Done(AdminMessages.Start(long id))) {
                starts.put(node, id);
            }
        });
        return starts;
    }

    /** The settings that the first of these nodes which answers was started with. It needs cluster version 8. */
    public Optional<Map<String, String>> settings(List<String> nodes) {
        for (String node : nodes) {
            if (ask(List.of(node), new AdminMessages.GetSettings(), ORDER_TIMEOUT)
                            .get(node)
                    instanceof Outcome.Done(AdminMessages.Settings settings)) {
                return Optional.of(settings.byName());
            }
        }
        return Optional.empty();
    }

    /** Whether most of these nodes have answered or refused in time. A silent one may be running, and a refusing one is not. */
    public boolean areMostInReach(List<String> nodes, Duration timeout) {
        CountDownLatch missing = new CountDownLatch(nodes.size() / 2 + 1);
        send(nodes, new AdminMessages.GetStatus(), timeout.multipliedBy(2))
                .values()
                .forEach(answer -> {
                    var _ = answer.thenRun(missing::countDown);
                });
        try {
            return nodes.isEmpty() || missing.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** What each node that answers runs. Only ask those that speak a cluster version. */
    public Map<String, Build> builds(List<String> nodes, Duration timeout) {
        Map<String, Build> builds = new LinkedHashMap<>();
        ask(nodes, new AdminMessages.GetBuild(), timeout).forEach((node, outcome) -> {
            if (outcome instanceof Outcome.Done(AdminMessages.Runs(Build build))) {
                builds.put(node, build);
            }
        });
        return builds;
    }

    /** What the nodes that answer in time have counted. */
    public List<Readings> readings(Duration timeout) {
        List<Readings> all = new ArrayList<>();
        for (Outcome<Reply> outcome :
                ask(allNodes(), new AdminMessages.GetReadings(), timeout).values()) {
            if (outcome instanceof Outcome.Done(AdminMessages.Counted(Readings readings))) {
                all.add(readings);
            }
        }
        return all;
    }

    /** Tells every running node of a membership, at first hand. The rest hear of it from those. */
    public void announce(Membership membership) {
        ask(allNodes(), new AdminMessages.Adopt(membership), ORDER_TIMEOUT);
    }

    /** Makes these nodes end, for their agents to start them again. */
    public void restart(List<String> nodes) throws IOException {
        order(nodes, new AdminMessages.Restart());
    }

    /** Has these gateways start to let go of their clients beyond so many, and gives how many each that answers has. */
    public Map<String, Integer> keepClients(List<String> gateways, int most) {
        Map<String, Integer> counts = new LinkedHashMap<>();
        ask(gateways, new AdminMessages.KeepClients(most), ORDER_TIMEOUT).forEach((gateway, outcome) -> {
            if (outcome instanceof Outcome.Done(AdminMessages.Clients(int count))) {
                counts.put(gateway, count);
            }
        });
        return counts;
    }

    /** Makes these nodes end at once, for their agents to start them again after that many seconds. */
    public void crash(List<String> nodes, int secondsDown) throws IOException {
        order(nodes, new AdminMessages.Crash(secondsDown));
    }

    /** Makes these nodes fall silent for that many seconds, and then go on or die. */
    public void pause(List<String> nodes, int seconds, boolean thenDie) throws IOException {
        order(nodes, new AdminMessages.Pause(seconds, thenDie));
    }

    /** From now on the named nodes reach each other and no other node, on top of any earlier cut. */
    public void isolate(List<String> nodes) throws IOException {
        nodes.forEach(env.config()::node);
        spread(new Faults(0, List.of(new Faults.Island(env.wallMicros(), nodes)), List.of()));
    }

    /** From now on the named nodes have so much of the ailment, even if they restart. */
    public void sicken(List<String> nodes, Ailment ailment, int amount) throws IOException {
        nodes.forEach(env.config()::node);
        spread(new Faults(0, List.of(), List.of(new Faults.Sickness(env.wallMicros(), nodes, ailment, amount))));
    }

    /** Ends every cut and every ailment. */
    public void heal() throws IOException {
        spread(new Faults(env.wallMicros(), List.of(), List.of()));
    }

    /** Makes a replica replay this much late. Zero ends the fault. */
    public void lag(String replica, Duration lag) throws IOException {
        env.config().node(replica);
        requireObeyed(ask(List.of(replica), new AdminMessages.SetReplayLag(lag.toMillis()), ORDER_TIMEOUT), replica);
    }

    /** Makes a worker stop, as on SIGSTOP, when it next has a finished delta in hand: for that many seconds or, with 0, until SIGCONT. */
    public void freeze(String worker, int seconds) throws IOException {
        if (env.config().node(worker).role() != Role.WORKER) {
            throw new IOException(worker + " is not a worker");
        }
        requireObeyed(ask(List.of(worker), new AdminMessages.Freeze(seconds), ORDER_TIMEOUT), worker);
    }

    private void order(List<String> nodes, Request request) throws IOException {
        nodes.forEach(env.config()::node);
        requireObeyed(ask(nodes, request, ORDER_TIMEOUT), String.join(", ", nodes));
    }

    private void spread(Faults faults) throws IOException {
        requireObeyed(ask(allNodes(), new AdminMessages.MergeFaults(faults), ORDER_TIMEOUT), "the cluster");
    }

    private static void requireObeyed(Map<String, Outcome<Reply>> outcomes, String whom) throws IOException {
        for (Outcome<Reply> outcome : outcomes.values()) {
            if (outcome instanceof Outcome.NotExecuted(String reason)) {
                throw new IOException(reason);
            }
        }
        if (outcomes.values().stream().noneMatch(outcome -> outcome instanceof Outcome.Done)) {
            throw new IOException(whom + " is not answering");
        }
    }

    private List<String> allNodes() {
        return env.config().nodes().stream().map(NodeSpec::name).toList();
    }

    private Map<String, Outcome<Reply>> ask(List<String> nodes, Request request, Duration timeout) {
        return join(send(nodes, request, timeout));
    }

    private Map<String, CompletableFuture<Outcome<Reply>>> send(List<String> nodes, Request request, Duration timeout) {
        Map<String, CompletableFuture<Outcome<Reply>>> answers = new LinkedHashMap<>();
        for (String node : nodes) {
            CompletableFuture<Outcome<Reply>> answer = new CompletableFuture<>();
            answers.put(node, answer);
            env.execute(() -> clients.computeIfAbsent(node, _ -> new CallClient<>(env, node, AdminMessages.PROTOCOL))
                    .call(request, timeout, answer::complete));
        }
        return answers;
    }

    private static Map<String, Outcome<Reply>> join(Map<String, CompletableFuture<Outcome<Reply>>> answers) {
        Map<String, Outcome<Reply>> outcomes = new LinkedHashMap<>();
        answers.forEach((node, answer) -> outcomes.put(node, answer.join()));
        return outcomes;
    }
}
