package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftMessage;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Deals the leads of a starting cluster evenly to its machines and zones, so that no loss takes most of them at once. Each group has a favourite,
 * and the others leave it the first try. Once a member has known a leader, it stands as soon as any other, and no lead is moved for evenness.
 */
final class LeadSpread {
    private static final long HEAD_START_NANOS = Duration.ofSeconds(1).toNanos();

    private final Env env;
    private boolean holdsBack;
    private @Nullable Long firstTryNanos;

    LeadSpread(Env env) {
        this.env = env;
        this.holdsBack = hasOtherFavourite(env.config(), env.self());
    }

    void onLeader() {
        holdsBack = false;
    }

    boolean allows(RaftMessage message) {
        if (holdsBack && message instanceof RaftMessage.Canvass canvass && canvass.trial()) {
            firstTryNanos = firstTryNanos == null ? env.nanoTime() : firstTryNanos;
            return env.nanoTime() - firstTryNanos >= HEAD_START_NANOS;
        }
        return true;
    }

    /** There is nothing to deal if all voters share a machine, or none do. */
    private static boolean hasOtherFavourite(ClusterConfig config, NodeSpec self) {
        List<NodeSpec> voters =
                config.nodes().stream().filter(node -> node.role().isVoter()).toList();
        long machines = voters.stream().map(NodeSpec::machine).distinct().count();
        if (machines == 1 || machines == voters.size()) {
            return false;
        }
        // Groups of one role come in a row, so each role is spread too.
        Map<String, List<NodeSpec>> groups = new TreeMap<>();
        voters.forEach(voter ->
                groups.computeIfAbsent(voter.group(), _ -> new ArrayList<>()).add(voter));
        Map<String, Integer> onMachine = new HashMap<>();
        Map<String, Integer> inZone = new HashMap<>();
        Comparator<NodeSpec> idlest = Comparator.<NodeSpec>comparingInt(
                        voter -> onMachine.getOrDefault(voter.machine(), 0))
                .thenComparingInt(voter -> inZone.getOrDefault(voter.zone(), 0))
                .thenComparing(NodeSpec::name);
        for (Map.Entry<String, List<NodeSpec>> group : groups.entrySet()) {
            NodeSpec favourite = Collections.min(group.getValue(), idlest);
            if (group.getKey().equals(self.group())) {
                return !favourite.name().equals(self.name());
            }
            onMachine.merge(favourite.machine(), 1, Integer::sum);
            inZone.merge(favourite.zone(), 1, Integer::sum);
        }
        return false;
    }
}
