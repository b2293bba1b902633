package io.freshet.controller.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * When a run that has been replaced is stopped: once the leases are in other hands. A run with long steps never draws level
 * with a holder that keeps moving, so after a while the holder is stopped for it.
 */
final class Handovers {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Since when each run's replacement has been ready, as of this round of planning and the last. */
    private Map<Long, Duration> waiting = new HashMap<>();

    private Map<Long, Duration> waited = Map.of();
    private Duration now = Duration.ZERO;

    void beginRound(Duration time) {
        now = time;
        waited = waiting;
        waiting = new HashMap<>();
    }

    /** The runs of a group that their successors have relieved. */
    List<Run> relieved(Group group) {
        boolean isHandedOver =
                group.staying().stream().anyMatch(member -> member.health().leased());
        return group.succeeded().stream()
                .filter(run -> isHandedOver || isOverdue(run))
                .toList();
    }

    /** The runs to stop of a superseded group, which goes on publishing until its successors and their standbys can. */
    List<Run> retired(Group group, List<Group> all) {
        if (group.isUnfilled() || areAllIn(group.views(), all, Group::isSettled)) {
            return group.runs(_ -> true);
        }
        boolean isAwaited = areAllIn(group.views(), all, Group::isReady);
        return group.members().stream()
                .filter(member -> member.health().hasStopped() || (isAwaited && isOverdue(member.run())))
                .map(Group.Member::run)
                .toList();
    }

    private static boolean areAllIn(List<Long> views, List<Group> groups, Predicate<Group> test) {
        Set<Long> found = new HashSet<>();
        groups.stream().filter(test).forEach(group -> found.addAll(group.views()));
        return found.containsAll(views);
    }

    private boolean isOverdue(Run run) {
        Duration since = waited.getOrDefault(run.id(), now);
        waiting.put(run.id(), since);
        return now.minus(since).compareTo(PATIENCE) >= 0;
    }
}
