package io.freshet.controller;

import io.freshet.controller.placement.Group;
import io.freshet.controller.placement.RangeReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Remembers why views were stopped or moved out, so that they still say so while they are being filled again. */
final class Setbacks {
    private final Map<Long, String> breakages = new HashMap<>();
    private final Set<Long> evicted = new HashSet<>();
    private final Set<Long> endedByDisk = new HashSet<>();

    void observe(List<Group> groups) {
        evicted.clear();
        Set<Long> unpublished = new HashSet<>();
        for (Group group : groups) {
            evicted.addAll(group.evicted());
            String breakage = group.isBroken() && group.views().size() == 1 ? group.breakage() : null;
            if (breakage != null) {
                breakages.put(group.views().getFirst(), breakage);
            }
            if (group.members().stream()
                    .anyMatch(member -> RangeReport.blamesDisk(member.health().waitingFor()))) {
                endedByDisk.addAll(group.views());
            }
            if (breakage != null || !group.isPublishing()) {
                unpublished.addAll(group.views());
            }
        }
        breakages.keySet().retainAll(unpublished);
        endedByDisk.retainAll(unpublished);
    }

    /** What a group waits for, with the history that led there. By that, gateways tell an evicted view, for which they slow writers only so far. */
    @Nullable
    String explain(Group group, @Nullable String waitingFor) {
        if (waitingFor == null || group.views().isEmpty()) {
            return waitingFor;
        }
        String breakage = breakages.get(group.views().getFirst());
        String reason = breakage == null
                ? waitingFor
                : group.isBroken()
                        ? breakage
                        : waitingFor + ", in another try. The last one ended waiting for " + breakage;
        if (endedByDisk.contains(group.views().getFirst()) && !RangeReport.blamesDisk(reason)) {
            reason += ". An earlier try ended because " + RangeReport.BAD_DISK;
        }
        return evicted.containsAll(group.views())
                ? reason
                        + ". It was moved out of its group when it was too slow or too big, or a join gave more than worker.join_rows rows in one step"
                : reason;
    }
}
