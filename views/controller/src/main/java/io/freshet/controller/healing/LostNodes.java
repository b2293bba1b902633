package io.freshet.controller.healing;

import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.Timer;
import io.freshet.runtime.admin.Attendance;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's watch for voters and replicas that have been silent for {@code replace_after_seconds}, which it gives another address, as
 * {@code freshet replace} would. Silence is counted in its own rounds, so that no node is blamed for the leader's pause.
 */
public final class LostNodes {
    private static final Logger LOG = LoggerFactory.getLogger(LostNodes.class);

    private static final class Watched {
        final CallClient<Attendance.Ask, NodeStatus> client;
        int silentRounds;
        String loggedObstacle = "";

        /** Its answer in this round. */
        @Nullable
        NodeStatus status;

        Watched(CallClient<Attendance.Ask, NodeStatus> client) {
            this.client = client;
        }
    }

    private final Env env;
    private final Offers offers;
    private final Consumer<Membership.Change> log;
    private final Duration patience;
    private final Duration period;
    private final Map<NodeSpec, Watched> watched = new LinkedHashMap<>();
    private final Timer rounds;

    /** {@code log} must make a change only if the membership is still the present one. */
    public LostNodes(Env env, Offers offers, Consumer<Membership.Change> log) {
        this.env = env;
        this.offers = offers;
        this.log = log;
        this.patience = env.config().get(ClusterSetting.REPLACE_AFTER);
        this.period = Offer.period(env.config());
        this.rounds = patience.isPositive() ? env.every(period, this::round) : () -> {};
    }

    public void close() {
        rounds.cancel();
        watchOnly(List.of());
    }

    private void round() {
        List<Offer> standing = offers.standing();
        // Without agents, nobody would start a node that had moved.
        watchOnly(env.config().nodes().stream()
                .filter(node -> !standing.isEmpty() && Offer.isWantedFor(node.role()) && !node.draining())
                .toList());
        watched.values().forEach(node -> node.silentRounds = node.status == null ? node.silentRounds + 1 : 0);
        replaceLost(standing);
        watched.values().forEach(this::ask);
    }

    private void watchOnly(List<NodeSpec> nodes) {
        Set<NodeSpec> kept = Set.copyOf(nodes);
        watched.forEach((node, its) -> {
            if (!kept.contains(node)) {
                its.client.close();
            }
        });
        watched.keySet().retainAll(kept);
        nodes.forEach(node -> watched.computeIfAbsent(
                node, _ -> new Watched(new CallClient<>(env, node.name(), Attendance.PROTOCOL))));
    }

    private void ask(Watched node) {
        node.status = null;
        node.client.call(new Attendance.Ask(), period.multipliedBy(2), outcome -> {
            if (outcome instanceof Outcome.Done<NodeStatus>(NodeStatus status)) {
                node.status = status;
            } else {
                node.client.close();
            }
        });
    }

    private void replaceLost(List<Offer> standing) {
        Set<String> troubled = watched.entrySet().stream()
                .filter(node -> node.getValue().status == null)
                .map(node -> node.getKey().machine())
                .collect(Collectors.toSet());
        NewHomes homes = new NewHomes(
                standing.stream()
                        .filter(offer -> !troubled.contains(offer.machine()))
                        .toList(),
                env.config().nodes());
        List<NodeSpec> heirs = new ArrayList<>();
        watched.forEach((node, its) -> {
            if (period.multipliedBy(its.silentRounds - 1L).compareTo(patience) >= 0) {
                heirOf(node, its, homes).ifPresent(heirs::add);
            } else {
                its.loggedObstacle = "";
            }
        });
        if (!heirs.isEmpty()) {
            log.accept(Membership.Change.joining(heirs));
        }
    }

    private Optional<NodeSpec> heirOf(NodeSpec lost, Watched its, NewHomes homes) {
        boolean isSpare = hasWorkingQuorumWithout(lost);
        Optional<NodeSpec> heir = isSpare ? homes.place(lost) : Optional.empty();
        String obstacle = isSpare
                ? "no machine apart from the rest of its group has an agent and room for it. Add one, or use freshet replace"
                : "the voters that it would copy are not at work and caught up. Bring it or them back";
        if (heir.isPresent()) {
            LOG.warn(
                    "{} on {} has been silent for {} s, and is replaced on {}",
                    lost.name(),
                    lost.machine(),
                    patience.toSeconds(),
                    heir.get().machine());
        } else if (!obstacle.equals(its.loggedObstacle)) {
            its.loggedObstacle = obstacle;
            LOG.warn("{} on {} seems lost, but can't be replaced: {}.", lost.name(), lost.machine(), obstacle);
        }
        return heir;
    }

    /** A voter that has not caught up may have an old or empty folder, and then the lost one's may be the only copy of some commits. */
    private boolean hasWorkingQuorumWithout(NodeSpec lost) {
        List<NodeSpec> voters = watched.keySet().stream()
                .filter(node -> lost.role() == Role.REPLICA
                        ? node.role() == Role.SOURCE && Objects.equals(node.source(), lost.source())
                        : node.group().equals(lost.group()))
                .toList();
        List<NodeStatus> ready = voters.stream()
                .map(watched::get)
                .flatMap(voter -> Stream.ofNullable(voter.status))
                .filter(NodeStatus::ready)
                .toList();
        // Capture nodes that follow no database have no leader.
        return 2 * ready.size() > voters.size()
                && (lost.role() == Role.CAPTURE || ready.stream().anyMatch(NodeStatus::leader));
    }
}
