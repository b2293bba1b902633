package io.freshet.controller;

import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.controller.protocol.ControllerCalls.Reply;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.runtime.config.SpokenVersion;
import io.freshet.runtime.config.VersionException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The leader's changes to the membership, made one at a time, and its removal of nodes that have drained. */
final class Admissions {
    /** Long enough for every reader to have heard, and moved to another replica. */
    private static final Duration REPLICA_GRACE = Duration.ofSeconds(5);

    /** A draining gateway lets its clients go over ten seconds. */
    private static final Duration GATEWAY_GRACE = Duration.ofSeconds(15);

    private record Request(ControllerCalls.ChangeMembership call, Consumer<Reply> reply) {}

    private final Env env;
    private final ControllerState state;
    private final BiConsumer<Membership, Runnable> log;
    private final Queue<Request> waiting = new ArrayDeque<>();
    private final Map<String, Long> drainingSinceNanos = new HashMap<>();
    private boolean logging;

    /** {@code log} proposes a membership, and calls back once it has been applied. */
    Admissions(Env env, ControllerState state, BiConsumer<Membership, Runnable> log) {
        this.env = env;
        this.state = state;
        this.log = log;
    }

    void change(ControllerCalls.ChangeMembership call, Consumer<Reply> reply) {
        waiting.add(new Request(call, reply));
        proceed();
    }

    /** Makes a change of the leader's own, unless another comes first. */
    void changeNow(Membership.Change change) {
        change(new ControllerCalls.ChangeMembership(change, env.config().epoch()), _ -> {});
    }

    /** Logs the map, unless another change is under way, which may have made it out of date. */
    void remap(ShardMap map) {
        if (!logging && !map.equals(env.config().shardMap())) {
            record(env.config().membership().with(map), () -> {});
        }
    }

    /** Removes the draining nodes that nothing depends on any more, and takes back those of a source that is in use. */
    void removeDrained(Predicate<NodeSpec> hasWork) {
        List<NodeSpec> draining =
                env.config().nodes().stream().filter(NodeSpec::draining).toList();
        drainingSinceNanos
                .keySet()
                .retainAll(draining.stream().map(NodeSpec::name).collect(Collectors.toSet()));
        draining.forEach(node -> drainingSinceNanos.putIfAbsent(node.name(), env.nanoTime()));
        List<String> drained = draining.stream()
                .filter(node -> hasHadGrace(node) && !hasWork.test(node))
                .map(NodeSpec::name)
                .toList();
        List<NodeSpec> needed = neededAmong(draining);
        if (!logging && !needed.isEmpty()) {
            changeNow(Membership.Change.joining(needed));
        } else if (!logging && !drained.isEmpty()) {
            changeNow(Membership.Change.removing(drained));
        }
        proceed();
    }

    boolean isAnyDraining() {
        return !drainingSinceNanos.isEmpty();
    }

    private boolean hasHadGrace(NodeSpec node) {
        Duration grace = switch (node.role()) {
            case GATEWAY -> GATEWAY_GRACE;
            case REPLICA, SOURCE -> REPLICA_GRACE;
            case WORKER, STORE, CAPTURE, CONTROLLER, TOOL -> Duration.ZERO;
        };
        return env.nanoTime() - drainingSinceNanos.getOrDefault(node.name(), env.nanoTime()) >= grace.toNanos();
    }

    private void proceed() {
        while (!logging) {
            Membership current = env.config().membership();
            if (current.isNewsTo(state.membership())) {
                // An operator has moved one of the controller's voters. A new epoch takes that to every node.
                record(current.with(current.shards()), () -> {});
            } else if (current.spokenVersion() < env.current().version().own().oldest()) {
                // No earlier release can serve with the converted folders, so nothing is gained by waiting for a raise.
                record(
                        current.apply(Membership.Change.raisingTo(
                                env.current().version().own().newest())),
                        () -> {});
            } else if (env.current().version().get() > current.spokenVersion()) {
                // Converting an earlier release's folders has raised the nodes already.
                record(
                        current.apply(Membership.Change.raisingTo(
                                env.current().version().get())),
                        () -> {});
            } else if (waiting.isEmpty()) {
                return;
            } else {
                decide(waiting.remove(), current);
            }
        }
    }

    private void decide(Request request, Membership current) {
        Membership next;
        try {
            next = current.apply(request.call().change());
            requireFreeNames(next);
            requireKeptSources(request.call().change());
            SpokenVersion.require(next.spokenVersion(), env.current().version().own());
        } catch (IllegalArgumentException | VersionException e) {
            request.reply()
                    .accept(new ControllerCalls.Rejected(
                            new SqlException(SqlState.INVALID_PARAMETER_VALUE, String.valueOf(e.getMessage()))
                                    .error()));
            return;
        }
        if (next.epoch() != current.epoch() && request.call().epoch() != current.epoch()) {
            request.reply().accept(new ControllerCalls.Overtaken(current.epoch()));
            return;
        }
        // Even an unchanged membership is logged, which proves that this is still the leader.
        record(next, () -> request.reply().accept(new ControllerCalls.Members(next)));
    }

    private void requireKeptSources(Membership.Change change) {
        for (NodeSpec node : env.config().nodes()) {
            if (isVoterInUse(node)
                    && (change.drain().contains(node.name()) || change.remove().contains(node.name()))) {
                throw new IllegalArgumentException(
                        "the cluster can't do without the voters of source " + node.source());
            }
        }
    }

    private boolean isVoterInUse(NodeSpec node) {
        return node.role() == Role.SOURCE && state.catalog().sources().contains(node.source());
    }

    /** A source may reach the catalog just after its nodes have begun to drain. */
    private List<NodeSpec> neededAmong(List<NodeSpec> draining) {
        List<String> sources = draining.stream()
                .filter(this::isVoterInUse)
                .map(NodeSpec::source)
                .toList();
        return draining.stream()
                .filter(node -> node.source() != null && sources.contains(node.source()))
                .toList();
    }

    /** Readers tell a built-in source from a followed one by its nodes. */
    private void requireFreeNames(Membership next) {
        for (NodeSpec node : next.nodes()) {
            String source = node.source();
            if (source != null
                    && !env.config().isBuiltIn(source)
                    && state.catalog().schemaNamed(source).isPresent()) {
                throw new IllegalArgumentException("a source or schema has the name " + source + " already");
            }
        }
    }

    private void record(Membership membership, Runnable then) {
        logging = true;
        log.accept(membership, () -> {
            logging = false;
            then.run();
            proceed();
        });
    }
}
