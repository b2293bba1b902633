package io.freshet.controller.placement;

import io.freshet.controller.placement.Group.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Which runs are told to take their groups' leases. The runs settle a failure between themselves, sooner than the
 * controller could. So it steps in only while a group has no holder, or to hand the leases on in an orderly way.
 */
public final class Succession {
    /** How long a primary that has never held the leases warms up first. */
    private static final Duration FIRST_WAIT = Duration.ofSeconds(2);
    /** One that has lost them may be slow or flapping, so it waits longer each time. */
    private static final Duration WAIT_AFTER_LOSS = Duration.ofSeconds(15);

    private static final int MOST_DOUBLINGS = 6;

    private static final class Claim {
        Duration dueAt = FIRST_WAIT;
        Duration waited = Duration.ZERO;
        int losses;
        boolean leased;
    }

    private final Map<Long, Claim> primaries = new HashMap<>();

    /** Lets time pass for the primaries that are ready but stand by. */
    public void tick(List<Group> groups, Duration elapsed) {
        Set<Long> present = new HashSet<>();
        for (Group group : groups) {
            group.members().forEach(member -> present.add(member.run().id()));
            Member primary = group.primary();
            Claim claim = primaries.computeIfAbsent(primary.run().id(), _ -> new Claim());
            if (claim.leased && !primary.health().leased()) {
                claim.dueAt = WAIT_AFTER_LOSS.multipliedBy(1L << Math.min(claim.losses++, MOST_DOUBLINGS));
            }
            claim.leased = primary.health().leased();
            claim.waited = primary.health().isReady() && !primary.health().sick() && !claim.leased
                    ? claim.waited.plus(elapsed)
                    : Duration.ZERO;
        }
        primaries.keySet().retainAll(present);
    }

    /** The run of the group that should take the leases now, if any. */
    public Optional<Run> heir(Group group) {
        if (group.superseded()) {
            return Optional.empty();
        }
        Member primary = group.primary();
        Claim claim = primaries.get(primary.run().id());
        if (claim != null
                && claim.waited.compareTo(claim.dueAt) >= 0
                && !primary.health().leased()) {
            return Optional.of(primary.run());
        }
        Member speaker = group.speaker();
        if (!group.isPublishing()) {
            return Optional.of(speaker.run());
        }
        return group.successorOf(speaker)
                .filter(next -> next.health().isReady())
                .or(() -> reliefFor(speaker, group))
                .map(Member::run);
    }

    private static Optional<Member> reliefFor(Member holder, Group group) {
        return group.members().stream()
                .filter(other -> holder.health().sick()
                        && other.health().isReady()
                        && !other.health().sick())
                .findFirst();
    }
}
