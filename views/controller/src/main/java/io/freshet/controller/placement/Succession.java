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

    /**
     * A holder whose machine loses this share of its time to other guests, and twice as much as a standby's, is not sick. But its slowest steps
     * take several times as long, and such spells last for minutes. See journal/one-firms-input.md.
     */
    private static final double STARVED_SHARE = 0.15;

    private static final Duration STARVED_WAIT = Duration.ofSeconds(3);

    /** A primary that loses this much more than the holder leaves it the leases. */
    private static final double NOTABLY_MORE_STOLEN = 0.05;

    private static final class Claim {
        Duration dueAt = FIRST_WAIT;
        Duration waited = Duration.ZERO;
        int losses;
        boolean leased;
    }

    private final Map<Long, Claim> primaries = new HashMap<>();

    /** For how long each holder has been starved beside a standby. */
    private final Map<Long, Duration> starved = new HashMap<>();

    /** Lets time pass for the primaries that are ready but stand by. */
    public void tick(List<Group> groups, Duration elapsed) {
        Set<Long> present = new HashSet<>();
        Set<Long> stillStarved = new HashSet<>();
        for (Group group : groups) {
            group.members().forEach(member -> present.add(member.run().id()));
            Member primary = group.primary();
            Claim claim = primaries.computeIfAbsent(primary.run().id(), _ -> new Claim());
            if (claim.leased && !primary.health().leased()) {
                claim.dueAt = WAIT_AFTER_LOSS.multipliedBy(1L << Math.min(claim.losses++, MOST_DOUBLINGS));
            }
            claim.leased = primary.health().leased();
            Member speaker = group.speaker();
            boolean isWorseOff = primary.load().stolenShare() >= speaker.load().stolenShare() + NOTABLY_MORE_STOLEN;
            claim.waited = primary.health().isReady() && !primary.health().sick() && !claim.leased && !isWorseOff
                    ? claim.waited.plus(elapsed)
                    : Duration.ZERO;
            if (speaker.health().leased() && calmerThan(speaker, group).isPresent()) {
                starved.merge(speaker.run().id(), elapsed, Duration::plus);
                stillStarved.add(speaker.run().id());
            }
        }
        primaries.keySet().retainAll(present);
        starved.keySet().retainAll(stillStarved);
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
                .or(() -> hasStarvedForLong(speaker) ? calmerThan(speaker, group) : Optional.empty())
                .map(Member::run);
    }

    private boolean hasStarvedForLong(Member holder) {
        return starved.getOrDefault(holder.run().id(), Duration.ZERO).compareTo(STARVED_WAIT) >= 0;
    }

    private static Optional<Member> calmerThan(Member holder, Group group) {
        double stolen = holder.load().stolenShare();
        return stolen < STARVED_SHARE || !group.carried().isEmpty()
                ? Optional.empty()
                : group.staying().stream()
                        .filter(other -> other.isMeasured()
                                && !other.health().sick()
                                && 2 * other.load().stolenShare() <= stolen)
                        .findFirst();
    }

    private static Optional<Member> reliefFor(Member holder, Group group) {
        return group.members().stream()
                .filter(other -> holder.health().sick()
                        && other.health().isReady()
                        && !other.health().sick())
                .findFirst();
    }
}
