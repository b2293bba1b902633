package io.freshet.controller.placement;

import io.freshet.catalog.Catalog;
import io.freshet.controller.load.RunLoad;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.ViewRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The runs that stand in for each other, as they are right now.
 *
 * @param views those of its views that still exist and take steps, and have not been evicted
 * @param evicted those that need another group, because they held up this one, or a store could not hold them
 * @param carried those of them that one of its standbys publishes, until another group does
 * @param members its runs, oldest first
 * @param superseded whether newer groups have all of its views
 */
public record Group(
        long id, List<Long> views, List<Long> evicted, List<Long> carried, List<Member> members, boolean superseded) {
    /** A run, its health and its load. */
    public record Member(Run run, RunHealth health, RunLoad load) {
        /** Whether its load is that of its steps, rather than unknown or that of its fill. */
        boolean isMeasured() {
            return health.isReady()
                    && load.ranges().stream().allMatch(range -> range.load().isSteady());
        }

        boolean isCatchingUp() {
            return load.leased()
                    && Boolean.TRUE.equals(load.ranges().getFirst().load().isCatchingUp());
        }
    }

    /** The groups of a placement, oldest first. */
    public static List<Group> all(Placement placement, Catalog catalog, Workers workers) {
        Map<Long, List<Member>> byId = new LinkedHashMap<>();
        for (Run run : placement.runs()) {
            if (workers.isShadow(run)) {
                continue;
            }
            RunHealth health = workers.health(run);
            byId.computeIfAbsent(run.group(), _ -> new ArrayList<>())
                    .add(new Member(run, health, workers.load(run, health)));
        }
        List<Group> groups = new ArrayList<>();
        Set<Long> inNewerGroups = new HashSet<>();
        for (long id : byId.keySet().stream().sorted(Comparator.reverseOrder()).toList()) {
            List<Member> members = byId.getOrDefault(id, List.of());
            Set<Long> givenUp = new HashSet<>();
            members.forEach(member -> givenUp.addAll(workers.dropped(member.run())));
            List<Long> existing = members.getLast().run().views().stream()
                    .filter(view -> catalog.view(view).isPresent()
                            && !catalog.replacements().isFrozen(view))
                    .toList();
            boolean superseded =
                    existing.stream().allMatch(view -> givenUp.contains(view) || inNewerGroups.contains(view));
            // Groups are merged and split whole, so a view that is in a newer group without the others was evicted,
            // whether or not a worker remembers that.
            Predicate<Long> hasLeft = view -> givenUp.contains(view) || (!superseded && inNewerGroups.contains(view));
            groups.add(new Group(
                    id,
                    existing.stream().filter(hasLeft.negate()).toList(),
                    existing.stream().filter(hasLeft).toList(),
                    List.of(),
                    members,
                    superseded));
            inNewerGroups.addAll(existing);
        }
        return groups.reversed().stream()
                .map(group -> group.withCarried(groups, workers))
                .toList();
    }

    private Group withCarried(List<Group> all, Workers workers) {
        if (evicted.isEmpty()) {
            return this;
        }
        Set<Long> kept = new HashSet<>();
        for (Member member : members) {
            if (isCoveredBy(member)) {
                Set<Long> own = new HashSet<>(member.run().views());
                workers.dropped(member.run()).forEach(own::remove);
                kept.addAll(own);
            }
        }
        all.stream()
                .filter(other -> other.isPublishing() || other.isBroken())
                .forEach(other -> other.views.forEach(kept::remove));
        return new Group(
                id, views, evicted, evicted.stream().filter(kept::contains).toList(), members, superseded);
    }

    /** Whether this run stands by, ready, while another publishes. It could then go on with a view that the other gave up. */
    public boolean isCoveredBy(Member member) {
        return member.health().isReady() && !member.health().leased() && isPublishing();
    }

    public List<String> sources() {
        return members.getFirst().run().sources();
    }

    /** The run that speaks for the group: the one that publishes, or else the best placed to. */
    public Member speaker() {
        return members.stream()
                .max(Comparator.comparing((Member member) -> member.health().isSound())
                        .thenComparing(member -> member.health().leased())
                        .thenComparing(member -> member.health().phase() == Phase.READY)
                        .thenComparing(member -> member.health().phase() == Phase.BROKEN)
                        .thenComparing(member -> successorOf(member).isEmpty())
                        .thenComparing(member -> member.run().primary()))
                .orElseThrow();
    }

    /** The run that is meant to hold the leases. If none that works was built for that, it is the speaker. */
    Member primary() {
        return staying().stream()
                .filter(member -> member.run().primary())
                .findFirst()
                .orElseGet(this::speaker);
    }

    boolean isPrimary(Member member) {
        return primary().run().id() == member.run().id() && (member.run().primary() || isSettled());
    }

    List<Member> primaryFirst() {
        return members.stream()
                .sorted(Comparator.comparing(member -> !isPrimary(member)))
                .toList();
    }

    /** The working run that is being built to take this one's place. */
    Optional<Member> successorOf(Member member) {
        return members.stream()
                .filter(next -> next.run().replaces() == member.run().id()
                        && next.health().isSound())
                .findFirst();
    }

    /** The runs that work, or are on their way to, and that no other is about to replace. */
    List<Member> staying() {
        return members.stream()
                .filter(member ->
                        member.health().isSound() && successorOf(member).isEmpty())
                .toList();
    }

    /** The runs that are being replaced by one that is ready. */
    List<Run> succeeded() {
        return members.stream()
                .filter(member -> !member.health().hasStopped()
                        && successorOf(member)
                                .filter(next -> next.health().isReady())
                                .isPresent())
                .map(Member::run)
                .toList();
    }

    /** The runs beyond so many copies. It keeps the speaker, and then ready ones that share no worker with it. */
    List<Run> spares(int copies) {
        if (members.size() <= copies) {
            return List.of();
        }
        Run speaker = speaker().run();
        Set<WorkerId> speakers = new HashSet<>(speaker.workers());
        return members.stream()
                .filter(member -> !member.health().hasStopped() && member.run().id() != speaker.id())
                .sorted(Comparator.comparing((Member member) -> !member.health().isReady())
                        .thenComparing(member -> member.run().workers().stream().anyMatch(speakers::contains)))
                .skip(copies - 1L)
                .map(Member::run)
                .toList();
    }

    /** Its views in two groups that would each cost much less, if its speaker has found such. */
    List<List<Long>> halves() {
        Set<Long> half =
                new HashSet<>(speaker().load().ranges().getFirst().load().half());
        List<Long> first = views.stream().filter(half::contains).toList();
        List<Long> second = views.stream().filter(view -> !half.contains(view)).toList();
        return first.isEmpty() || second.isEmpty() ? List.of() : List.of(first, second);
    }

    boolean isMoving() {
        return members.stream().anyMatch(member -> successorOf(member).isPresent());
    }

    public boolean isPublishing() {
        return any(health -> health.isSound() && health.leased());
    }

    /** How long a step takes in the run that publishes. A standby that is slower takes fewer and bigger steps. */
    public long stepMicros() {
        return members.stream()
                .filter(member -> member.health().isReady() && member.health().leased())
                .mapToLong(member -> member.load().ranges().getFirst().load().stepMicros())
                .max()
                .orElse(0);
    }

    /** Whether every run is built, none is being replaced, and one of them publishes. */
    public boolean isSettled() {
        return !superseded && isPublishing() && !any(health -> !health.isReady()) && !isMoving();
    }

    /** Whether every run could publish. */
    boolean isReady() {
        return !superseded && !any(health -> !health.isReady());
    }

    /** Whether its views can't be computed, and no run is left to say otherwise. */
    public boolean isBroken() {
        return any(health -> health.phase() == Phase.BROKEN) && !any(RunHealth::isReady);
    }

    /** Whether it is the one view to blame for a breakage, and no other try is under way. */
    public boolean isStopped() {
        return !superseded && isBroken() && views.size() == 1;
    }

    /** What one of its runs that can't be computed waits for, or null if there is none. */
    public @Nullable String breakage() {
        return members.stream()
                .map(Member::health)
                .filter(health -> health.phase() == Phase.BROKEN)
                .map(RunHealth::waitingFor)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Whether a run may have been built before its views began to move, and so doesn't fill their new shards. */
    public boolean predates(ShardMap map, Catalog catalog) {
        return map.phase() == ShardMap.Phase.COPYING
                && members.stream().anyMatch(member -> member.run().start().seq() <= map.sinceMoment())
                && views.stream()
                        .flatMap(id -> catalog.view(id).stream())
                        .anyMatch(view -> map.isMoving(ViewRef.of(view).key()));
    }

    /** Whether no run has got past its first fill, so that little is lost by stopping them all. */
    boolean isUnfilled() {
        return !any(health -> health.phase() == Phase.CATCHING_UP || health.phase() == Phase.READY);
    }

    /** Whether no run that works has been filled. */
    boolean needsState() {
        return !any(health -> health.isSound() && health.phase() != Phase.FILLING);
    }

    /** Whether a run is on its way from a checkpoint. */
    boolean isResuming() {
        return runs(health -> health.isSound() && !health.isReady()).stream().anyMatch(run -> run.resumes() != null);
    }

    List<Run> runs(Predicate<RunHealth> test) {
        return members.stream()
                .filter(member -> test.test(member.health()))
                .map(Member::run)
                .toList();
    }

    private boolean any(Predicate<RunHealth> test) {
        return members.stream().map(Member::health).anyMatch(test);
    }
}
