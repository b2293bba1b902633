package io.freshet.controller.placement;

import io.freshet.controller.placement.Group.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds runs that work, but would be better elsewhere or with another width. A move costs a fill, so its
 * reason must have held for some time, and it must gain enough that the move back has no reason.
 */
final class Rebalancer {
    /** A move must take each range to a worker that is lighter by this share of the mean, and by this many cores. */
    private static final double LEAST_GAIN_SHARE = 0.2;

    private static final double LEAST_GAIN_CORES = 0.05;

    /** Why a run moves, most urgent first. */
    enum Reason {
        DRAIN(0, "one of its workers is draining or sick"),
        OUTGROWN(0, "its tables have outgrown its plan"),
        CROWDING(1, "it leaves no workers for a standby"),
        OVERLAP(1, "one failure would stop it and another copy"),
        HOT_KEY(1, "a hot key overloads one of its slices"),
        HALVE(1, "its views together need more than its workers have"),
        SPLIT(1, "it needs more key ranges"),
        RESLICE(1, "it needs more slices"),
        IMBALANCE(2, "other workers have less to do"),
        MERGE(6, "it needs fewer key ranges");

        /** How many times the usual patience it must have held for. */
        private final int patience;

        private final String description;

        Reason(int patience, String description) {
            this.patience = patience;
            this.description = description;
        }

        /** Whether the run is as it should be, and only in the wrong place. */
        boolean keepsPlan() {
            return this == DRAIN || this == OVERLAP || this == IMBALANCE;
        }

        @Override
        public String toString() {
            return description;
        }
    }

    /** @param to where the run's successor goes; nowhere if a draining worker's copy has no place left, or if its group is halved */
    record Move(Member member, Reason reason, List<Seat> to) {}

    private record Wish(Reason reason, Duration since) {}

    private final int copies;
    private final Map<Long, Wish> wishes = new HashMap<>();

    Rebalancer(int copies) {
        this.copies = copies;
    }

    /** A move has begun. If it fails, the next needs its own patience. */
    void forget(Run run) {
        wishes.remove(run.id());
    }

    /** Every reason must hold afresh. */
    void forgetAll() {
        wishes.clear();
    }

    boolean hasWishes() {
        return !wishes.isEmpty();
    }

    /** Forgets all but these runs. */
    void retain(Set<Long> runs) {
        wishes.keySet().retainAll(runs);
    }

    /** Looks at the runs of a settled group, and gives a move whose reason has held for long enough. */
    Optional<Move> examine(Group group, RunFactory factory, Duration now, Duration patience) {
        for (Member member : group.primaryFirst()) {
            factory.count(group, member, -1);
            Optional<Move> move = new Examination(group, member, factory).bestMove();
            factory.count(group, member, 1);
            if (move.isEmpty()) {
                wishes.remove(member.run().id());
                continue;
            }
            Reason reason = move.get().reason();
            Wish wish = wishes.merge(
                    member.run().id(), new Wish(reason, now), (old, fresh) -> old.reason() == reason ? old : fresh);
            if (now.minus(wish.since()).compareTo(patience.multipliedBy(reason.patience)) >= 0) {
                return move;
            }
        }
        return Optional.empty();
    }

    /** Compares a run's place with where it would be put now. Its own weight is off the workers meanwhile. */
    private final class Examination {
        private final Group group;
        private final Member member;
        private final RunFactory factory;
        private final Sizing sizing;
        private final boolean primary;
        private final List<Seat> current;
        private final Footprint others;
        private final int target;

        Examination(Group group, Member member, RunFactory factory) {
            this.group = group;
            this.member = member;
            this.factory = factory;
            this.sizing = factory.sizing();
            this.primary = group.isPrimary(member);
            this.current = factory.seating().of(member.run());
            this.others = factory.footprint(group.members().stream()
                    .map(Member::run)
                    .filter(run -> run.id() != member.run().id())
                    .toList());
            this.target = sizing.ranges(group.id());
        }

        Optional<Move> bestMove() {
            if (current.size() < member.run().workers().size()) {
                return Optional.empty();
            }
            List<Seat> fresh = choose(target);
            if (current.stream().anyMatch(seat -> !seat.open)) {
                return fresh.isEmpty() && !hasLastingCopy() ? Optional.empty() : move(Reason.DRAIN, fresh);
            }
            if (fresh.isEmpty() || !isAsFarApart(fresh)) {
                return Optional.empty();
            }
            if (factory.isOutgrown(member.run())) {
                return move(Reason.OUTGROWN, fresh);
            }
            if (group.members().size() < copies && current.size() > sizing.mostRanges()) {
                return move(Reason.CROWDING, fresh);
            }
            if (others.overlap(fresh) != others.overlap(current)) {
                return move(Reason.OVERLAP, fresh);
            }
            if (Skew.lacksKeys(group, member.run())) {
                return move(Reason.HOT_KEY, fresh.size() < current.size() ? current : fresh);
            }
            return resize(fresh).or(this::shift);
        }

        private Optional<Move> resize(List<Seat> fresh) {
            if (primary
                    && sizing.isStrained(group.id(), current.size())
                    && sizing.mostRanges() > current.size()
                    && !group.halves().isEmpty()) {
                return move(Reason.HALVE, List.of());
            }
            // A standby waits to see whether its group is halved.
            if (fresh.size() > current.size()
                    && sizing.isTooNarrow(group.id(), current.size())
                    && (primary || group.halves().isEmpty())) {
                return move(Reason.SPLIT, fresh);
            }
            if (sizing.lacksSlices(member.run(), current)) {
                return move(Reason.RESLICE, current);
            }
            return sizing.isTooWide(group.id(), current.size()) ? move(Reason.MERGE, fresh) : Optional.empty();
        }

        /** The same number of ranges on other workers. */
        private Optional<Move> shift() {
            List<Seat> elsewhere = choose(current.size());
            if (elsewhere.size() < current.size() || !isAsFarApart(elsewhere)) {
                return Optional.empty();
            }
            double gain =
                    factory.seating().competition(current) - factory.seating().competition(elsewhere);
            double least = Math.max(
                    LEAST_GAIN_CORES, LEAST_GAIN_SHARE * factory.seating().meanLoad());
            return gain >= least ? move(Reason.IMBALANCE, elsewhere) : Optional.empty();
        }

        private boolean isAsFarApart(List<Seat> seats) {
            return others.overlap(seats).compareTo(others.overlap(current)) <= 0;
        }

        private boolean hasLastingCopy() {
            return group.members().stream()
                    .anyMatch(
                            other -> factory.seating().of(other.run()).stream().allMatch(seat -> seat.open));
        }

        private List<Seat> choose(int ranges) {
            return factory.seating()
                    .choose(
                            ranges,
                            sizing.demand(group.id()).weightOver(ranges),
                            primary,
                            others,
                            copies - group.members().size());
        }

        private Optional<Move> move(Reason reason, List<Seat> to) {
            return Optional.of(new Move(member, reason, to));
        }
    }
}
